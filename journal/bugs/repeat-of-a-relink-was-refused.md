# The repeat of a stored relink was refused

- **Found by** an independent tester (a model), ten times in one fault run.
- **How it showed.** A relink's reply was lost and its parent was reclaimed. The repeat got `RECLAIMED`, which says that nothing was stored. If only the reference had been dropped it got `CONFLICT`,
  and otherwise the parent's newest version in place of its own TID.
- **Cause.** `Relinks` asked the ledger only whether the request had committed, and took the answer from the parent as it was by then.
- **Fix.** It asks for the request's TID and returns that, as the repeat of a commit does. It asks again after any refusal, since another attempt may have been made meanwhile.
- **Test.** `OperatorCommandsTest.aLateAttemptOfARelinkDoesNotUndoANewerDetach` expected the `CONFLICT`, and now expects the first reply. It still checks that the detach stands.
