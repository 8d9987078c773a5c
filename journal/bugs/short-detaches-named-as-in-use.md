# Short detaches were named as a detached set in use, and a folder that one document kept visiting was not

- **Found by** an independent tester (a model), in the fix for [sets that moves keep in use](set-in-use-was-never-named.md). The second half was found by reading.
- **How it showed.** Under several moves and deletes a second in a tree of 200, objects that were never detached for over 2.9 s were named as in use for two windows of 5 s, and `promiseKept` was false.
  In the simulator, a third to a half of the status calls under such a load said so. Nothing was deleted or kept wrongly.

| cause | fix |
| --- | --- |
| Two sightings that shared any object were one set, and the newer took the older's age. Short deletions of overlapping folders handed it on for ever | Ages belong to the objects of a sample: the eight lowest ids, the cuts and the used object. A set is as old as the oldest of its own |
| Sightings are a window apart, and nothing looked in between | The copy that reported a sample walks up from it ten times a window (`SightedSets`). An object that is reachable loses its age |
| A document that moved in again, or took its parent pointer out, looked like a new cut of the folder | A row notes whether it has been linked since its last drop. Such a drop, and that of a pointer which left with it, start no new age |

| option | verdict, by reasoning |
| --- | --- |
| Date a set by its newest cut that was no move | A row keeps only its last drop, and under this load the real cut is often overwritten |
| Tell a move by the age of the first hint | A sweep that gives a row a support also renews that age |
| Watch the members as a witness does | Exact, but it needs the whole set on every partition, for a line in the status |

- **What it costs.** A byte or a few in each row that was linked after a drop. For each reported set, a bounded walk ten times a window, for one to two windows. Not timed.
- **Left, by reading.** A set that is reachable only between two looks keeps its age, unless the same object is cut again. The looks end if the reporting copy stops.
- **Tests.** In `InUseStoriesTest`: `shortDeletionsOfOverlappingFoldersAreNotNamed` and `aDetachedFolderIsNamedWhileOneDocumentMovesInAndOut`. Both failed before, the second at two of its four paces.
