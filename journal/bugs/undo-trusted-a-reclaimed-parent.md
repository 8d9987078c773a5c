# An undo cut off live work, by trusting a path through a reclaimed object

- **Found by** an independent tester (a model), on real processes, with no fault.
- **How it showed.** A commit emptied a folder, and linked a document from one of its subfolders elsewhere. That subfolder was later reclaimed. An undo within about a second of that was made, and the document went with 50 later children.
- **Cause.** The undo left the reclaimed subfolder out of what it wrote, but not out of what its check took as restored. The index lists a reclaimed object as a referrer until its references are released, so the check found a path.
- **Fix.** The check gets only the references that the undo really restores. If one of their objects is reclaimed meanwhile, the commit is refused, and planned again.
- **Elsewhere.** No existing object refers to a reclaimed one, so a path from the root along present references passes none. `explain` and the undo of links use only such paths.
- **Test.** `LaterWorkStoriesTest.aPathThroughAReclaimedObjectKeepsNothing`, which failed before.
