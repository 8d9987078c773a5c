# The 257th approval forgot the first

- **Found by** a model, by reading, and then shown in the simulator.
- **How it showed.** During one pause, 260 questions were approved. The first four stood again.
- **Cause.** The ledger kept the newest 256 approvals, whether or not they had been used.
- **Fix.** An approval is also kept while its question has tops. So the list grows only with the questions.
- **Test.** `SweepQuestionStoriesTest.noneOfManyApprovalsDuringOnePauseIsForgotten`.
