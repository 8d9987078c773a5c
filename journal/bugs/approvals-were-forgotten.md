# The 257th approval forgot the first

- **Found by** a model, by reading, and then shown in the simulator.
- **How it showed.** During one pause, 260 questions were approved. The first four stood again.
- **Cause.** The ledger kept the newest 256 approvals, whether or not they had been used.
- **Fix.** An approval is also kept while its question has tops. So the list grows only with the questions.
- **Test.** `SweepQuestionStoriesTest.noneOfManyApprovalsDuringOnePauseIsForgotten`.

A related lead is no bug: after an upgrade under a pause, the status lists no pending approval. Release 0.1.0 kept its question in the leader's memory, and no commit is counted during a pause.
Nothing goes meanwhile, and the question is asked before anything does. `aDetachThatFallsDueDuringAPauseIsAskedAboutWhenThatEnds` shows that for a restart with no question in the log.
