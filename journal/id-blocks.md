# Ids: one counter, blocks of 4,096

**Problem.** Objects made together should live together, different clients' objects should spread, and creating an id
that was never handed out must be refused exactly.

**Allocation.** Gateways could lease blocks and hand out ids without touching the log, but then "handed out" is known
only to a gateway that may have died. Each request is instead one small record that moves one counter, and the Java
client prefetches. The check is a comparison.

**Block size**, by arithmetic:

| block | 900 clients holding 1,024 ids each write to | 200M objects over 1,024 partitions | a 1M-object subtree spans |
| --- | --- | --- | --- |
| 65,536, one Roaring container | 14 blocks | 3 blocks a partition, so up to a third uneven | 16 blocks |
| 4,096 | 225 blocks | 48 blocks a partition | 245 blocks |

The larger block keeps more edges inside a partition, but leaves most of a fleet idle under an ordinary load. We chose
4,096. Blocks map to partitions by Fibonacci hashing, which puts 2,400 consecutive blocks on 24 partitions within 3 of
even (`IdSetTest`); a random hash would be off by about 20.
