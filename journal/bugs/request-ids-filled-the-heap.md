# Request ids filled the ledger's heap

**Found by** an independent tester (a model).

**How it showed.** With a `memory-mib` of 512, two members ran out of heap after 6M small commits in five minutes, and again after
their restart. At 256, 4,000 commits a second did it.

**Cause.** Every id of the last ten minutes was on the heap, at 40 to 64 bytes, and nothing counted them.

**Fix.** The ids were in the member's table already. The heap now holds only `RequestIndex`: 52 bits of each id and the number of its
row, in at most 12 bytes. A new id is told from that alone, and a repeated one costs a read of 256 ids, off the loop. `RequestPace`
keeps the index within a quarter of the smallest member's heap. The rows' format is the same, so an old table loads into the new index.

| option | why not |
| --- | --- |
| A row for each id, and no index | Every commit would read the disk on the leader's loop, and a stalled disk would block it |
| Bloom filters | A hit does not say which row to read |
| Refuse at a fixed count | All commits, re-links too, would stop for minutes, until the oldest ids expire |
| Memory off the heap | It would be as unbounded, and outside `memory-mib` |

**Cost.** A sustained rate is limited by the members' memory; [deployment.md](../../docs/reference/limits.md#memory) has the table. After a burst the rate dips below it: with 512 MiB, a load of 20,000 a second
fell to about 3,300 in its eleventh minute, before the first ids expired. A repeat that is older than two seconds reads a row.

A steady 4,000 a second is never slowed, even at 256 MiB: with ten minutes of its ids there is room for over 12,000 a second. Only a burst of minutes
above the sustained rate causes the dip, so we left it. A floor under the rate would need a reserve, and so lower the sustained rate.

**Tests.** `RequestPaceTest`, `RecentRequestsTest`, and `LedgerTest.commitsSlowDownBeforeTheirRequestIdsFillAMembersHeapAndNeverStop`.
