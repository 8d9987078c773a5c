# With `--json`, orders printed `{}`

- **Found by** an independent tester (a model).
- **How it showed.** `winnow resume --json | jq .tid` gave null, as did every order but `pause`.
- **Cause.** The methods of the Java `Operator` dropped the reply.
- **Fix.** They return the TID, and the commands print it.
- **Test.** `OperatorCommandsTest.everyOrderPrintsItsTidAsJson`.
