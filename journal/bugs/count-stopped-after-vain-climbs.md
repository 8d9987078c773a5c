# The count for the sweep limit stopped after eight vain climbs

- **Found by** an independent tester (a model).
- **How it showed.** A folder of linked lists and of files that were alive elsewhere left 4,001 orphans under a limit of 1,000. All went unasked.
- **Cause.** `Extend` gives up after eight climbs that end alive, and did so while it counted. The count was 1.
- **Fix.** The count no longer relies on the search being complete: it decides every referent that the search left. See [the design](../sweep-questions.md).
- **Test.** `SweepQuestionStoriesTest.listsThatComeAfterManyVainClimbsAreCounted`.
