# The loss of a zone filled the other zones' disks

**Found by** an independent tester (a model).

**How it showed.** Six stores in three zones were 70% full. Five minutes after one zone went, repair filled the other four, and uploads were refused. With emptier disks the status said "healthy", and nothing of two copies in one zone.

**Cause.** A copy was placed wherever it left the reserve, which is the very point at which commits are refused. On a disk of 4 TB that is 0.1%.

**Fix.** A new copy must leave 15% of its store's space free, and otherwise the partition keeps two. The dead holder stays listed, so it only catches up if it returns.
The status names the stores that lack room, and the partitions with two copies in one rack. It is not healthy while a store with room could give a third copy or rack.

| option | verdict |
| --- | --- |
| A share of the file system | A small database on a laptop that is 90% full could never move a copy |
| **A share of the store's copies and free space together** | Chosen. Heartbeats have both already. What else the disk holds is not counted, so `df` shows a little more |
| Never put two copies in one rack | A cluster on two racks would never be repaired |
| Hold to 85% for a last copy too | A second copy is worth more than uploads, so it may go down to the reserve |

**Measured.** In the tester's run the disks went from 71% to between 84 and 86%, and no upload was refused.

**Costs.** A drain stops at the same fill. A cluster that has repaired everything forgets the lost zone, and is then healthy on two racks, with a line that says so.

**Two drains passed the limit.** Another independent tester (a model) drained two of five stores that were 72% full, and two of the others reached 91 and 92%. A partition on both draining stores counted as down to its last copy, though it had three.
A draining store's copy now counts while that store is up and sound. The status also spoke only of missing copies, while `drain` waited without end, so it now names drains too.

**Tests.** `ZoneLossTest` and `RackLossStoriesTest`. Three cases of `PlacementByRoomTest` got a disk that is one reserve larger, so that it still has room for exactly three copies.
