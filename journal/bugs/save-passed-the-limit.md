# One save inside a detach let it pass the sweep limit

- **Found by** an independent tester (a model).
- **How it showed.** 12,003 orphans waited under a limit of 10,000. An editor saved one folder, and all of them went, in two halves.
- **Cause.** The count was the size of the sweep's own set, which leaves out whatever a use keeps.
- **Fix.** A question that has been asked stands. For a save that comes before the count, the count goes on below whatever the search kept. See [the design](../sweep-questions.md).
- **Tests.** In `SweepQuestionStoriesTest`: `aSaveInsideADetachThatWaitsLetsNothingGo`, and `aSaveInsideTheWindowDoesNotSplitTheCount` with the mutant `count_past_uses`.
