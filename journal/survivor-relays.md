# Asking about survivors in two hops

**Problem.** Only references to survivors go through the log, so a partition first asks its referents' partitions. A large set has referents everywhere. By reading, 1,024 partitions would make a million calls in each round.

| option | why not |
| --- | --- |
| Log every reference, and ask nobody | Several times the bytes through the ledger's one leader |
| Give each partition the whole set | About 12 MB to each of them for 50M aged ids |
| Ask once for each node | No gain with as many nodes as partitions |
| **One relay in each group of √P partitions** | Chosen, for lookups that concern over 64 partitions |

A partition then calls at most 2√P others. It costs a second hop and 0.25 s for each round, and a partition that does not answer fails all the questions that were joined.
Rounds also last longer with more partitions, up to 3 s, so there are fewer.

In a story with 90 partitions, each with survivors in all, the calls stay under half of the 8,100 pairs. It was not timed on real machines.
