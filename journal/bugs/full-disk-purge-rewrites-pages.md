# On full disks, purging scattered objects stopped every store

- **Found by** an independent tester (a model).
- **Steps.** Three stores of 200 MiB, so with a reserve of 10 MiB, hold 400,000 objects with 16 references each: 18 MB of tables. The disks fill to 9.6 MiB free.
  One commit then detaches a folder that lists every 16th object, or empties those objects.
- **How it showed.** The commit was acknowledged. Within 15 s all three stores stopped with `No space left on device`, and again at each start.
- **Cause.** Headers are stored 16 to a row. Changing or purging one writes its whole page again, and a table is not compacted on such a disk.
  `Purge` never looked at the free space, and `DiskRoom` charged a commit only its own bytes.
- **The same mistake elsewhere.** Pruning, a collector's removal of rows and its following of the log, and the emptying of old segments. A new test also showed that
  the cleaner moved its first region, up to 1 MiB in each partition, whatever was free.
- **Fix.** `RowRoom` says how much a copy's background work may write, from the free space less what is unsaved. The table is below.
  Without room, a purge frees the bodies and leaves the headers in its backlog, as it did after a plan. `DiskRoom` charges the largest possible page for each page that a commit changes.

| option | why not |
| --- | --- |
| The whole purge waits | Bodies would never be freed, so a detach could not cure a full disk |
| Wait only inside the reserve | The purge itself would make a disk full, for good if the table cannot be compacted |
| Stores stop following the log when almost nothing is left, as collectors do | Tried. Reads then wait for ever, since they need a position that moves on. Following an idle log takes almost nothing |
| Stores report each page's size when a commit is validated | Exact, but gateways validate from their cache too |

- **A wrong first fix.** The cleaner skipped a move that did not fit its partition's share of the room, and forgot the region. An independent tester (a model) got back 1 of 63 MiB, for good.
  A move now needs four times its own bytes, and a region that is skipped goes into a backlog. `SpaceTest.survivors…` shows both.
- **Cost.** A commit that changes many scattered objects needs 6 KiB free for each, most of which it will not use. Each slice of a purge asks the file system for its free space.
- **On real processes** the steps above stopped all three stores before the fix. After it they keep 9.5 MiB free, also across a restart.
- **Tests.** In `SpaceStoriesTest`: `purgingOneObjectOfEachPage…`, `emptyingOneObjectOfEachPage…`, `aFullDiskStillFrees…`, `pruningOnAFullDisk…` and `aCollectorWithoutRoom…`.
  `PlanTest.withoutRoomTheBodiesGoAndTheHeadersWaitEvenAfterARestart` covers the cleaner. The checks in `RowRemoval` and `Evacuation` have no test of their own.

## What waits for room

Removing a row takes space until its table is compacted, so background work asks `RowRoom` first.

| work | needs this much free | without it |
| --- | --- | --- |
| Removing headers, and a collector's rows | The least of 1.25 reserves, three times the table, and 2 GiB | The rows wait. Bodies are freed, and the objects count as purged |
| Pruning | A sixteenth of the reserve, or 8 MiB if that is less | It waits, and the status shows the lag |
| A collector's save | The same, and twice the save | The copy stops following the log, and the status shows the lag |
| Building an index copy | The same, for each write | The copy drops out of the build. If a partition loses all, the build starts again |
| Moving a table's write-ahead log into a file | The log's size. The rows above leave that much free too | The log stays |
| Moving survivors | Four times the moved bytes, so 4 MiB at most | Dead bytes are zeroed in place. The move follows once there is room, and the status shows the lag |
| Emptying old segments | Twice the reserve | It waits |
