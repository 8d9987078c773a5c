# Trouble in one partition stays there

**Problem.** The leader judged every commit by the worst store. One full disk refused all commits that add data, and one partition whose stores were 15 s behind refused all commits. With 64 machines a store holds a twentieth of the partitions.
And if two lost machines shared a partition, the log could not be cut until that one had been copied. At full size and 15 MB/s that takes 70 minutes, or 235 GB of log.

| change | what it costs |
| --- | --- |
| A commit waits for, or is refused by, only the stores of the partitions that it writes | Nothing while no store is short or behind, since the worst one is still tested first |
| The last holder of a partition serves its copying as work that is due. That is sure of half its lane, where idle work gets a tenth | Commits on that holder may be slower meanwhile |

`TroubledPartitionStoriesTest` shows the first. The second has no test, and nothing was measured on real processes.

**Wrong guess.** I took the 70 minutes for a wait behind other partitions, and had stores copy the endangered ones first (`5bcf363e`). Its story passed without the change, because the leader already hands those out first. Both were taken out again.

**What stays cautious.** All admitted bytes still count against every disk until it reports them durable, because counting them by partition would need a history for each. Parts of a large transaction, which name no partition yet, wait for every store.
The window's clock stops while any partition would refuse a relink, since nobody knows which one a relink will need.

**Not chosen: cutting the log with one copy left.** The log is then the second copy of that partition's newest commits. So the ledger keeps five minutes until the machines count as lost, and the time of that copy.
