# Trouble in one partition stays there

**Problem.** The leader judged every commit by the worst store. One full disk refused all commits that add data, and one partition whose stores were 15 s behind refused all commits. With 64 machines a store holds a twentieth of the partitions.
And if two lost machines shared a partition, the log could not be cut until that one had been copied. It waited for its turn among all the others, which at full size was estimated at 70 minutes, or 235 GB of log.

| change | what it costs |
| --- | --- |
| A commit waits for, or is refused by, only the stores of the partitions that it writes | Nothing while no store is short or behind, since the worst one is still tested first |
| A store first copies the partitions of which two holders are down, and the last holder serves them as work that is due | Commits on that holder may be slower meanwhile |

`TroubledPartitionStoriesTest` shows each. Nothing was measured on real processes.

**What stays cautious.** All admitted bytes still count against every disk until it reports them durable, because counting them by partition would need a history for each. Parts of a large transaction, which name no partition yet, wait for every store.
The window's clock stops while any partition would refuse a relink, since nobody knows which one a relink will need.

**Not chosen: cutting the log with one copy left.** The log is then the second copy of that partition's newest commits. So the ledger keeps five minutes until the machines count as lost, the copy that was under way, and this one.
