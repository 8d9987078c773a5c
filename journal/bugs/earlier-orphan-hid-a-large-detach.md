# An earlier commit's orphan hid a detach from the sweep limit

- **Found by** an independent tester (a model). A milder form was known from the simulator.
- **How it showed.** An old index that linked to ten folders was dropped, and then the project that held them. Its 30,011 objects went unasked, under a limit of 5,000.
- **Cause.** The search keeps an object that has a reclaimed or lower referrer, since that referrer's release will queue it. So the count was 1, and the release queued each folder with no commit.
- **Fix.** The count walks up from everything that the search kept, past ranks and reclaimed referrers, so it does not matter when the release comes. See [the design](../sweep-questions.md).
- **Not chosen.** Waiting for the release does not help while the earlier orphan is in use or waits for approval. A release that hands on its commit asks only after the top has gone.
- **Left.** [A long chain](count-stops-on-a-long-dead-chain.md) of such orphans.
- **Tests.** In `SweepQuestionStoriesTest`: `whatAnEarlierCommitsOrphanLinksToCountsForTheCommitThatCutItOff`, `candidatesThatAnEarlierCommitsOrphanSupportsCountTogether`.
