# Partitions follow their own edges

**Problem.** A sweep's coordinator holds only bitmaps, and the rows are spread over every partition. Either it walks each
edge itself, asking for one level at a time, or a partition goes on along the edges that stay inside it and returns those
that leave. The second needs state at the partition, and that state can be lost or used twice.

**Compared**, with the same batching and one request in flight for each partition. One run each, on a shared 32-core machine
with a load average of 85 or more; CPU is for the three collectors, from the detach until purged.

| | at the coordinator (d1720ca, the loser) | local edges (3fe1756) |
| --- | --- | --- |
| `bench burst --size 4000000 --parents --rate 0`: all reclaimed | 4.2 s, 40 CPU-s | 4.0 s, 40 CPU-s |
| `bench chain --size 100000`: all reclaimed | 31.0 s, 40 CPU-s | 2.2 s, 7 CPU-s |

**Wrong guess.** The coordinator was expected to be the bottleneck on the bushy graph. At 4M it was not: a level of a tree
is long runs of ids, which cost almost nothing to send, and reading rows dominates either way. The two were not compared at
50M. What decides is depth: at the coordinator, every link of a chain is a round trip. With local edges only a change of
partition is. A chain that changes partition at every link gains nothing (`bench scattered-chain`).

**The state.** With parent pointers, a partition that forgot what it had visited would flood its whole share again on each
request. Sending the visited set each time costs as much as the walk. A session with sequence numbers is unsound: a late
duplicate can mark rows whose edges the coordinator never hears of, and the set then looks closed when it is not. So a
trail's name is good for one request, and the new name comes only in the reply. A duplicate or a retry finds no trail, and
only repeats work.

**Small sweeps stay at the coordinator.** Bitmaps cannot say which of 2,000 candidates reached the root. `Confirm` holds
rows for that, within bounds, and hands what it cannot decide to a flood.
