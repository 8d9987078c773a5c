# Approving one commit took the orphans of another

- **Found by** an independent tester (a model).
- **How it showed.** Two commits waited, and one document of the second linked into the first. Approving the first reclaimed the second's 20,001 objects too.
- **Cause.** An approved sweep was not counted, and its search took every dead ancestor of a shared object. The gate allowed any size under an approval.
- **Fix.** An approved sweep counts the other commits that it meets, and leaves out what their questions' tops reach. The gate refuses a set that holds such a top. See [the design](../sweep-questions.md).
- **Not chosen.** An approval that carries its count would still let a smaller commit go with a larger one.
- **Test.** `SweepQuestionStoriesTest.anApprovalTakesNothingOfAnotherCommit`.
