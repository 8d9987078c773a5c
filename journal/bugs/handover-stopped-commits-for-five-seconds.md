# A handover could stop commits for over five seconds

**Found by** reading, after one benchmark run on a host that was short of CPU had stopped commits for 5.9 s. That run's logs are gone, so this is a cause that fits, and not one that was seen there.

**Cause.** A leader that hands over does not stand for 5 s. It still votes, but only for a log as long as its own, and under load its own is the longest. If one of the two followers stalls just then, the other needs that vote.
Nobody could win until the 5 s were over and an election timeout of 0.5 to 0.9 s had passed.

**How it showed.** With one of three members stopped and a stream of appends, three of six handovers took 5.2, 5.5 and 5.6 s, and the old leader then led again. The others took 0.2 s or less.

| option | verdict |
| --- | --- |
| Let the heir catch up first, as Raft's transfer does | A leader with a broken link, which is one reason to hand over, never gets there |
| Abstain for a second only | Two split votes would bring a slow leader back |
| **End the abstention 300 ms after the first vote that it refuses** | Chosen. A candidate that can do without that vote has won by then |

**Measured.** With larger appends, so that the old leader was needed in six of seven handovers, those took 0.9 to 1.3 s.

**Test.** `AbstentionTest`.
