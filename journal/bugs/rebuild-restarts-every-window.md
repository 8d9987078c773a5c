# A rebuild started every window again

- **Found by** a model, by reading the manual against the promises. A fault run has seen a wait of 635 s.
- **How it shows.** Nothing is reclaimed during a build, and an orphan that was nearly due then waits a whole window more. With a window of over ten minutes that alone misses the promise. The status calls the promise suspended meanwhile.
- **Cause.** A new index knows nothing of earlier uses, so it dates all garbage from the build.
- **Options that were put off.** The old index's dates cannot be trusted, since most builds follow its loss or an alarm. The stores' old versions show the window's detaches, and would also cure [the merged commits](rebuild-merged-commits.md).
  But a date that is too early deletes an object inside its window, so every kind of use would have to be recovered. The error only kept objects longer.
- **Fixed** by [replaying the window](../window-replay.md). Every use is a write, or the difference between two versions, so the old versions have them all. Reclaiming still stops during a build.
- **Tests.** `RebuildCostStoriesTest.soDoesOneThatARebuildOvertakes`, which was expected to fail, and `WindowReplayStoriesTest`.
