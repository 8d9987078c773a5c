# Stores that restarted swamped the leader

- **Found by** a run on 64 machines, in which all lost power while the judge was behind.
- **How it showed.** For 110 s the leader stalled for 2 to 5 s at a time, and it changed three times.
- **Cause.** Every copy asked the leader again about each version that it kept for an undo.
- **Fix.** [The pruning floor](../pruning-floor.md). Stores ask nothing.
- **Measured** once each, on four crowded cores, with 16,000 dropping commits kept in 256 partitions. In the 90 s after the stores' restart, 0.4.0 made 73 commits, with a gap of 2.9 s, and its ledger used 1.17 cores. Now there are 635, the longest gap is 0.5 s, and the ledger uses 0.25 cores.
- **Test.** `PruningFloorStoriesTest.storesThatRestartAskTheLeaderNothingAboutWhatTheyKeep`.
