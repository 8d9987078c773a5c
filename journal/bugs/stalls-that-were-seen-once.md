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
