# After a forced recovery, stores deleted what a salvage needed

- **Found by** an independent tester (a model), in the code.
- **How it showed.** One store was not ahead of the kept log. The two others copied three of four partitions from it, and then it lost its disk. `salvage` refused their folders, since neither history had every partition. Nothing could be read any more.
- **Cause.** Each partition deleted its old generation as soon as its own new copy was checked. A salvage needs one snapshot of all partitions, and read only each store's newest generation.
- **Fix.** Generations from before the recovery stay until every partition has two sound copies (`RecoveryProgress`). If the newest generations share no snapshot and the oldest do, a salvage reads those and says so.

| option | verdict |
| --- | --- |
| Salvage at the TID where the histories part | Both sides let that snapshot go after one window |
| Wait only for the node's own partitions | Enough for three stores, but not for more |
| Keep the old data on a disk that is short of space | The partitions that are left would never get their second copy |

- **Cost.** Up to twice the space during a recovery, and later erasure, which the status reports.
- **Limits.** A store with less than twice its reserve free deletes as before. A partition of which no copy was ahead has no old generation, so it shares a snapshot with the others only for a window.
- **Test.** `ReadBackStoriesTest.theOtherStoresCanBeSalvagedIfTheOneCopyDiesHalfway` failed before.
  On real processes, the one store was killed when 18 of 32 partitions had been replaced. `salvage` then gave all 490 objects.

**The fix caused a bug,** which an independent tester (a model) found. After any forced recovery, a store at zero bytes stopped as soon as its partitions moved away, since it opened their tables to see how old they were.
It now looks at its space first. The simulator had missed that, because opening a table took no space there (`ExhaustedDiskStoriesTest.itAlsoDoesLongAfterAForcedRecovery`).
