# A collector stopped on a nearly full disk, and again at its restart

- **Found by** an independent tester (a model).
- **How it showed.** With 8 MiB free, a collector stopped with `No space left on device` after a detach. At its restart it met the same records.
- **Cause.** It compared the free space with a fixed margin before it applied records, whatever was unsaved, and whatever those records would change.
- **The same mistake elsewhere.** A build wrote its scratch file and its rows without a look at the disk. A table moved its write-ahead log into a file without one, and `RowRoom` left no room for that.
- **Fix.** Each of a collector's saves claims twice its size from `IndexRoom`, which the node's lanes share, and waits until it fits. The copy stops following meanwhile, so a sibling leads.
  A copy that is being built drops out instead, since the whole build would wait for it. The free space is counted less the write-ahead logs, and a log is flushed only if it fits.

| option | why not |
| --- | --- |
| Add the unsaved bytes to the margin | One commit can change millions of rows, and changed blocks stay in the index's own cache until the save |
| Give each copy a share of the free space, as background work has | With 48 copies, a save of 100 MB would wait for 10 GB |
| Let the ledger refuse commits, as for stores | No commit waits for the index |

- **Cost.** Each save asks the file system for its free space. The claim is the save's size in memory, which is more than it takes on disk.
- **Limits.** The conversion of an index of 0.1.0 does not ask for room.
- **Tests.** In `SpaceStoriesTest`: `aCollectorWhoseRoomIsTooSmallForOneCommitWaitsAlsoAfterARestart` and `aBuildThatFindsNoRoomStopsNoCollectorAndEndsOnceThereIsSome`. The check before a flush has no test of its own.
