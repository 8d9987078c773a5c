# A base with holes was published after a failed fsync

**Found by** an independent tester (a model).

**How it showed.** A thin volume ran out during a base. The next run finished it, and `--check` passed until the volume was mounted again.

**Cause.** The resumed scan kept every frame with a right checksum. After a failed fsync Linux keeps the lost pages in its cache, marked clean.

**Fix.** A scan fsyncs every 2 s and then writes a `Synced` frame. It resumes at the last of those. Each file is read back past the page cache before it
gets its name, and a base again before older ones are deleted.

**Other options.** Deleting the partial file on a failure misses a kill between the two. An extent for each file in the catalog would work too, with more to keep in step.

**Cost.** Each base is read twice from the backup's disk. The effect on its rate has not been measured.

**Test.** `BackupFolderTest`: `soundFramesThatNoFsyncHasConfirmedAreNotKept`, `aFileThatDoesNotReadBackIsNotPublished`.
