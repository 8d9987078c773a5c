# Open: a rebuild starts every window again

- **Found by** a model, by reading the manual against the promises. A fault run has seen a wait of 635 s.
- **How it shows.** Nothing is reclaimed during a build, and an orphan that was nearly due then waits a whole window more. With a window of over ten minutes that alone misses the promise. The status calls the promise suspended meanwhile.
- **Cause.** A new index knows nothing of earlier uses, so it dates all garbage from the build.
- **Options, none built.** The old index's dates cannot be trusted, since most builds follow its loss or an alarm. The stores' old versions show the window's detaches, and would also cure [the merged commits](rebuild-merged-commits.md).
  But a date that is too early deletes an object inside its window, so every kind of use would have to be recovered. The present error only keeps objects longer.
- **Test.** `RebuildCostStoriesTest.soDoesOneThatARebuildOvertakes`, which is expected to fail. It has a window of a minute, and allows half a window more. The test before it is the same without the rebuild.
