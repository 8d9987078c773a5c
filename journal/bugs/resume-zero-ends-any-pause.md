# `resume 0` ended whichever pause stood

- **Found by** an independent tester (a model), who had the operator's tools.
- **Cause.** 0 also stood for "no id given", so a script whose variable was 0 ended somebody else's pause.
- **Fix.** The command knows whether an id was given, and refuses 0 like any other that no pause has.
- **Test.** `OperatorCommandsTest.eachPauseIsEndedByItself`.
