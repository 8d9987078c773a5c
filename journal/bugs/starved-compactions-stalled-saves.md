# Starved compactions stalled saves

**Found by** reading. Stores and ledger members ran their compactions at nice 19, which gets 1.5% of the weight of a usual thread. RocksDB slows writes from 20 files in its top level.

**How it showed.** We ran RocksDB alone on one core beside two spinning threads, with write buffers of 1 MiB, and offered 900 batches of 1,000 rows in 45 s. It was not shown on a whole store.

| compactions' niceness | batches written, two runs | longest write | most files in the top level |
| --- | --- | --- | --- |
| 19 | 301, 302 | 1.8 s | 32 |
| **5** | 832, 849 | 0.5 s | 25 |
| 0 | 900, 900 | 0.014 s | 10 |

The runs at 5 also shared their cores with a build and a test, so that row is too low by an unknown amount.

**Fix.** Compactions run at nice 5, which has a third of the usual weight. RocksDB offers only 19, so its pool is started from a thread that has set its own niceness.
We kept some yielding because commits wait for a store's other threads. What either value does to their latency was not measured.
A priority that rises when writes stall would be better, but a process may not raise its own.

**Test.** `itsCompactionsYieldALittleButCannotBeStarved` in `NodeProcessTest`.
