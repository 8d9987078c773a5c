# Dropping a much repeated id from a wide list stalled its stores

- **Found by** an independent tester (a model), who read the [index of a list in memory](../edits.md). No release had it.
- **How it showed.** A list of a million references alternates between two ids, and two edits drop one each. Applying the second took 10.6 s, on the loop of every copy.
- **Cause.** The index took its gaps to be few, since a list is written whole after 2,048 changes. But a drop counts as one change, however many places it empties. Each new gap was inserted by itself, and moved all the older ones behind it.
- **Fix.** An edit's gaps are merged in one pass. That edit now takes 0.7 s on the same busy machine, no more than the first.
- **Tests.** `ListIndexTest.droppingIdsThatAlternateDoesNotStallTheStore`, which failed before.
