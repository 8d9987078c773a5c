# One lost body kept a backup's full disk full

- **Found by** an independent tester (a model).
- **How it showed.** Every run exited 1 on `rescued.partial`, and deleted nothing.
- **Cause.** Before old stretches expire, the bodies that the database has lost are copied out of them. That file was written even if it was empty, and before anything had made room.
- **Fix.** The backup first finds the files that have such a body. If there are none, it writes nothing. Otherwise it takes the old stretches out of the coverage, deletes all their other files, and then copies the bodies.
- **Options.** Skipping only the empty file leaves the same trap for a body that can be rescued. Deleting everything first would destroy its last copy.
- **Cost.** The files that have such a body are read twice. If the bodies are larger than all the other expired files, the disk still needs room from elsewhere.
- **Test.** `BackedUpStateTest.expiredFilesMakeRoomBeforeABodyIsRescuedAndOnlyItsOwnFileWaits`, which failed before.
