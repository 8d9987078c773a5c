# An interrupted `restore-subtree --map` could not be run again

**Found by** an independent tester (a model).

**How it showed.** The second run read the whole backup, and then failed because the map existed.

**Cause.** The map was created empty at the start, and filled only after the link.

**Fix.** The name is checked first. The map is fsynced as `FILE.partial` once the ids are known, and renamed after the link.

**Cost.** An interrupted run leaves that file, which the next replaces.

**Test.** `ContinuousBackupTest`, in the test of a reclaimed folder.
