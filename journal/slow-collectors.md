# Work leaves a slow collector

**Problem.** On 64 machines [one slow collector](pacing.md#the-slowest-machine-decides) took a burst of 50M from an expected 79 s to 267 s. The first copy of a partition always searched, and the second always witnessed.
And [a dead collector's whole share fell to one other](fleet-runs.md#the-burst).

| option | verdict |
| --- | --- |
| Nodes report a speed in their heartbeats, and the leader orders the copies | Not built. An idle node does not know how fast it would read, and each change of order is a topology for the whole fleet |
| Hand a worker's marks to its successor | Not built. A slow node shows within seconds, when it has few marks. And the successor's result would rest on two copies' rows |
| **Replace a slow worker as if it were lost** | Chosen. The others already send a lost worker's share again |
| Replace a slow witness too | Not built. A wrong guess would lose all its reading |
| **Give a slow witness a rival** | Chosen. A wrong guess costs only CPU, and the loser is told to stop |
| Leave a slow node part of its share | Not built. By arithmetic, with four partitions and two neighbours it gains nothing at a third of the speed |

**What counts as slow.** A wide search compares milliseconds a row, with the pacer's rests, over the whole search. So a node that turns slow late is left alone until waiting has cost as much as walking its share again.
A chain reads few rows and waits for replies, so there three late replies in a row count. They do not move a wide search, since a few pauses near its end would throw away most of a share.

**Safety.** A replaced worker has sent ids to the others, so it counts as a searcher. Before, a lost worker did not. A rival is never a lone searcher, although a witness that is down may be replaced by one.

**Measured.** `bench burst --size 4000000 --live 1 --rate 0`, with a 5 s window and 12 partitions. One of three collectors was stopped for 40 ms in every 60. One run each, on six cores of a crowded machine.
The index build before each, which this change does not touch, took 65 and 49 s, so up to a quarter of the gain may be noise.

| | before | after |
| --- | --- | --- |
| the walk | 13.4 s | 7.3 s, with 4 partitions moved |
| until the verdict | 20.3 s | 11.8 s |
| witnesses | 7.8 s | 5.8 s, with 4 rivals |
| reclaimed, after the window | 24.7 s | 14.3 s |
| rows read for each dead object | 2.30 | 2.40 |

The seeds differed, and only in the first run did the slow collector also coordinate the sweep, which may flatter the witnesses' row.

With the change, 3M objects and 100 commits a second, one run each and clean audits:

| | no slow collector | one |
| --- | --- | --- |
| reclaimed | 17.6 s; nothing was taken for slow | 18.0 s; its late replies had it avoided from the start |
| purged | 50 s | 131 s |

In both, over half of the judge's 15 to 16 s lay outside the main spread walk. That part was not profiled, and much of it runs on one collector.

**How soon a worker counts as slow.** It had to be a second behind the median, as well as twice as slow. `aSlowWorkersPartitionsMoveToOtherCopies` then took 5,038 ms, where it allows 5,000.
Of those, 2.1 s went to the bounded searches, which wait for the slow copy, 1.4 s to noticing the slow worker, and 1.5 s to the rest of the walk.

| least delay | ms until the verdict, over ten seeds | verdict |
| --- | --- | --- |
| 1,000 ms | 4,292 to 5,038 | Before |
| **500 ms** | 3,577 to 4,289 | Chosen. It matters only while the median worker has been busy for under a second, so a wrong guess loses few marks. The node is also avoided for two minutes |
| 250 ms | 2,951 to 4,085 | Not chosen. It gains little more, and shorter pauses would move a share |

We first changed the test to count from the workers' start. That left the bounded searches without a limit, so it was undone.

**Left.** The bounded searches before a spread walk wait for a slow copy that has not been noticed yet. The judge, a sweep's coordinator and a partition's purge move only from [a machine that stands still again and again](bugs/waiting-for-the-slowest-machine.md). A node that is less than twice as slow as the median keeps its work.
