# `salvage` gave up a body without saying that an earlier one was whole

**Found by** an independent tester (a model).

**How it showed.** Only the furthest of three killed stores had a document's last save, and that body was damaged. The file had it as lost, and nothing said that the other two folders give a whole state at an earlier TID.

**Cause.** Only copies of that very version were looked for.

**Fix.** It looks for an earlier version too, and names the folders to leave out. The file still has the body as lost, and the exit code is 1.

| option | why not |
| --- | --- |
| Go back to the earlier TID by itself, as for a damaged table | It would drop acknowledged commits to every other object, for one body. With both files the operator has all that survived |
| Put the earlier body in the newer snapshot | The file would hold a state that never was |

**Test.** `SalvageStoriesTest.aDamagedStoreIsNamedIfOnlyItHasALostVersionAndAnotherHasTheOneBefore`.
