# A question kept the old bodies of objects that had been reclaimed

- **Found by** an independent reviewer (a model), in a test that had been changed to expect it. It was never released.
- **How it showed.** One detach awaited approval. Another document was deleted and reclaimed as usual. Its earlier body stayed on the disks until the question was answered, if the commit that replaced it had dropped any reference. 0.4.0 erased it.
- **Cause.** The [pruning floor](../pruning-floor.md) looks only at TIDs. No undo can use such a version, since it leaves out reclaimed objects.
- **Fix.** The purge frees those bodies with the newest one. Their rows wait for the floor, and freeing a body again does nothing.

| option | built | result |
| --- | --- | --- |
| Review all that is kept after each reclaim, as 0.4.0 did | no | Its cost grows with the backlog |
| Look only once the floor has stood for 10 s | no | It misses what is purged in those seconds |
| Look where the header is newer than the floor | yes | It costs a comparison, since the purge has read that header |
| For a planned set, whose headers are not read, seek from one object with versions to the next | yes | One seek for each batch if there are none |

We did not time it. The erasure lag goes on counting such a row, which errs upward.

**Tests.** `UndoStoriesTest.aKeptVersionGoesWithItsObject` and `PlanTest.versionsThatAreKeptForAnUndoGoWithTheirObjectsAndNoOthersDo`. Both failed first.
