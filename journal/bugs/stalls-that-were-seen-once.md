# Open: stalls and growth that were seen once or twice

A model collected these from the journal. **None has been reproduced, explained or given a test.** Each needs long runs on quiet machines; the simulator charges nothing for CPU, and has neither Ratis nor RocksDB.

| what was seen | where |
| --- | --- |
| Commits stopped for 32.8 s after every server lost power, where other runs took up to 24 s. After a restart of the ledger their rate stayed low for 170 s | [promise-check.md](../promise-check.md) |
| They stopped for 14.9 s after two leaders were killed, for 3.2 s as every collector was killed, and five times for under 2 s with no fault | the same |
| A closed set waited 57 s for its lease. 1,500 seeds did not repeat it | [spread-search.md](../spread-search.md) |
| Under repeated kills, space came back after 30 s on the stores, but after 117 s on all nodes | [pacing.md](../pacing.md) |
| Bursts that followed a rebuild took twice as long | [fleet-runs.md](../fleet-runs.md) |
| The stores' heaps rose by up to 7 MB in two hours of three, and the collectors' by 1 to 4 MB in each | [leak-check.md](../leak-check.md) |

## An attempt to provoke them

The leader now logs what commits wait for once they have waited a second (`StallLog`): a majority of the members, stores that are behind, partitions with no store, or its own loop.
We ran four faults once each, under a light load on four crowded cores. None gave a stop that the logs do not explain.

| fault | longest stop | what the logs show |
| --- | --- | --- |
| All stores frozen for 4 s | 0.3 s, since the commits only created objects | The partitions had no store |
| The leader frozen for 4 s | 1.2 s | An election, and later the old leader's line about its own pause |
| Two leaders killed in turn | 8.5 s | About 5 s to start the members, and 3 s more until one was proven |
| Every server killed | 15.2 s | About 9 s to start seven JVMs, 4 s until the members were proven, and 1.3 s for the election |

So slow starts on starved cores may account for the stops after kills and losses of power. That is a guess, and heavy load and moving a member were not tried.

A second run shared three cores with a compiler. The same faults stopped commits for 0.3, 2.1, 15.6 and 23.0 s.
Of the last, 12 s went to starting the JVMs, 8 s more until the members were admitted, and 2 s to the election. So each stage grows as cores get scarce, and the stops reach the size of the first two in the table. The one of 72 s was not repeated.
