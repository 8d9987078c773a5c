# Stores that restarted swamped the leader

- **Found by** a run on 64 machines, in which all lost power while the judge was behind.
- **How it showed.** For 110 s the leader stalled for 2 to 5 s at a time, and it changed three times.
- **Cause.** Every copy asked the leader again about each version that it kept for an undo.
- **Fix.** [The pruning floor](../pruning-floor.md). Stores ask nothing.
- **Test.** `PruningFloorStoriesTest.storesThatRestartAskTheLeaderNothingAboutWhatTheyKeep`.
