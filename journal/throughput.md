# What limits commits on one machine

**Problem.** The target is 20,000 commits/s on 32 cores, each after a read. `e45f44d` stopped at 11,100 with ten cores idle.

**Wrong guess: thread wake-ups.** Half of the CPU time of gateways and the ledger was the kernel's, so we planned to move socket
work onto the loops. But at saturation store lanes were 32% busy, and the ledger's CPU use *fell*, which means fewer and larger
batches. The disk was 92 to 98% busy. All eleven nodes share it, each punch on it is also a discard, and the pacer charged a slice
of punches 1.5 ms however long it waited. The ledger's fsyncs queued behind them.

**Now** (`66a639b`) a lane punches one slice at a time, is charged its real wait, and the lanes divide one share.

One run each on a quiet machine, of
`bench editorial --objects 1000000 --rate 20000 --warm-up 28s --duration 14s` with a 5 s window:

| | commits/s | commit call, p50 | punches/s | disk busy | a write takes | purge lag by the end |
| --- | --- | --- | --- | --- | --- | --- |
| punches charged 1.5 ms a slice (until `66a639b`) | 11,101 | 41 ms | 7,718 | 99% | 0.92 ms | 18 s |
| charged their wait | 13,275 | 30 ms | 2,114 | 79% | 0.27 ms | 29 s |
| the same, and busy loops nap (`1f60cb0`; chosen) | 14,737 | 27 ms | 2,261 | 76% | 0.26 ms | 34 s |

**The price.** Space comes back later. In those runs the purge lag was still growing, and the rewriter had all but stopped. As
the lag grows, so does the punches' share, so a long run at this rate will give some of the gain back; none was made. At 4,000
commits/s, 90% of a cohort's bytes were back in 22 s, against 17 s in an earlier run with other settings.

**Naps.** A loop that gets tasks less than 250 µs apart sleeps that long between turns, and is not woken. Wake-ups fell from 8.2 to
7.5 a commit. With one run each, the 11% in the table is not certain.

**What is left.** At 14,737/s the nodes took 19 cores (stores 6.1, gateways 5.8, ledger 4.1, collectors 2.9) and the load generator
4.7, so 20,000 would need all 32. No thread of a gateway, store or ledger was near saturation on average, and why the last seven
cores stay idle was not found. The largest costs for each commit:

| | µs | what might cut it |
| --- | --- | --- |
| store lanes, three copies | 230 | A third was RocksDB look-ups, mostly of header pages |
| the gateways' HTTP/2 server | 190 | Many calls on one stream |
| socket threads, all roles | 200 | Loops that do their own socket work. Not built: it needs a connection for each pair of loops |
