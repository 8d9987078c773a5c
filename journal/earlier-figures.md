# Earlier figures

These runs were on the performance page: [the last section](#the-page-of-030) until after 0.4.0, and the others before 0.3.0. [That page](../docs/performance.md) has the present ones. The run on 1,000 nodes is of an early 0.3.0.
The other sections before "Measured on 0.1.0" are of 0.2.0.

Every figure comes from `./winnow bench`, as it was then. Latency runs from when a commit was due,
and includes the read before it. Unless stated, the load is 4,000 commits/s from 900 connections, with three copies and fsync, on one virtual machine with
32 AMD EPYC cores, 125 GiB and one ext4 disk, which the 11 nodes of `./winnow up` share with the load generator.

## Time to space

Time to space runs from the end of a detached subtree's window until disk use is lower than before the detach by 90% of its bodies. That is the first crossing: purging the index can take some of the space again. The graphs are aged, with parent pointers, small
bodies, and three live objects for each dead one.

**Separate machines.** Each column is one run of `burst` by `tools/fleet-run`. A storage machine has one core and 4 GiB for a store and a collector.
The hosts were shared, so the p99 with the collector paused varied by up to three times within a run. A window is long when the search ends inside it. [The journal](pacing.md#on-64-machines) names the commits.

| | long window | the real mix of bodies | short window | nodes killed |
| --- | --- | --- | --- | --- |
| storage machines; commits/s | 64; 4,000 | 4; 250 | 16; 1,000 | 16; 1,000 |
| `--size`; window | 50M; 10 min | 3.1M, or 10 GB on each machine; 4 min | 12.5M; 5 s | 12.5M; 4 min |
| other options | `--objects 1000000` | `--graph-bodies real --live 0.5` | | the coordinator and the leader are both killed every 30 s |
| reclaimed | 0.34 s | 0.33 s | 79 s | 18.9 s, after nine kills of each |
| **time to space, all nodes** | **14.2 s** | **9.1 s** | **87 s** | **117 s** |
| time to space, the stores alone | 7.5 s | | 87 s | 30 s |
| target, on 64 machines | 10 s: **missed** | 20 s: met on 4 | reclaimed in 15 s: **missed** | |
| commit p99, against paused (target 1.15×) | 2.5×: **missed** | 1.46×: **missed** | 0.89× | 32×, which is the elections' |
| CPU for each dead object (target 4 µs) | 92 µs: **missed** | | 77 µs: **missed** | 89 µs |
| live bytes moved for each byte freed | 3.9 | 0.097 | | 3.7 |
| ordinary orphans meanwhile, reclaimed, p99 | 7.1 s | | 3.0 s | 23 s |
| busiest collector, against the median | 2.1× | | 1.1× | 4.4× |

On 64 machines, the import took 167 s and the index build 258 s, without load. The burst was ready 427 s after the detach, and purged 263 s after the window. Commit p99 was 50 ms while paused.
While the burst's references were released, the reclaim lag reached 145 s, which the status reported. The index also grew by about 2 GB for a minute after the space was back, until it was compacted.

With a 5 s window on those 64 machines, the 50M took **267 s** to reclaim, against a target of 15 s. The space was back after 279 s. One machine had no idle time even before the detach, and the search and its witnesses
appear to have waited for it, since most of the others were idle for most of that time. The index build took 231 s in that run.

A 50M burst on one machine has no figure yet. On 64 machines, neither have the real mix, shuffled ids and repeated kills.

## 1,000 nodes

One run of 200M aged objects with a 10-minute window and a sweep limit that can bind. 489 stores and 489 collectors of 640 MiB shared 62 machines with 4 cores. With 16 relays, 3 ledger members, 3 gateways and the client, that is 77 machines.
Hosts took up to 60% of some machines' time. Every object read back right, and both audits were clean.

```sh
tools/fleet-run PLAN HOST DIR fleet --size 50000000 --duration 30s --warm-up 45s --no-rebuild --outages 1 --kill leader,coordinator,store --kill-every 150s
```

| | measured | target |
| --- | --- | --- |
| import; one build of the index, cold and warm | 109 s; 451 s and 200 s | 90 s: **missed** |
| commit p50, p99 | 48 ms, 170 ms | 25 ms: **missed** |
| the ledger's cores | 3.8, against 3.2 on 64 machines | 1.5× |
| a hub with 3M referrers: rate, p99 | 1.00×, 0.97× | 10% |
| a quarter of the commits re-link | 11 of 100 waits at a seal took over 100 ms. The judge fell behind, and commits were slowed | **missed** |
| audit under load | 107 s | |
| a 50M burst: ready, after the detach | 476 s | 120 s: **missed** |
| reclaimed; space back on the stores; back to stay on all nodes † | 4 s; 10 s; **56 s** | 10 s: **missed** |
| commits in the burst | up to 124 s behind their schedule | **missed** |
| a rack of 129 nodes is cut off for 90 s | commits and reclaiming went on; healthy 30 s after it was back | |

† From the window's real end. Kills of the leader, each with a store and a collector, and the stalls after them had put that off by 57 s.

The limits were the judge's calls to 1,024 partitions, walks whose workers all send to each other, and a leader on a starved machine. The build ended only with help, because of a fault that is now mended.
[The journal](fleet-runs-with-the-judge.md) has that and the other repairs, which have not been run at this size.

## Subscribers

`bench subscribers` adds 900 subscribers to the change feed. In six runs, commit p99 with them was 0.84 to 1.37 times that without, and 1.17 times in the median.
They caused 20 to 21 requests a second to the ledger, whose CPU did not change, and took 0.4 cores on the gateways.

## The stores' part

One run each, on seven cores of a busy machine, so at low rates and with `--no-audit`. Each passed its check.

| `./winnow bench ...` | measured | target | |
| --- | --- | --- | --- |
| `burst --size 2000000 --rate 0 --window 45s` | space back in 1.2 s; 48 µs of CPU for each dead object | 10 s for 50M; 4 µs | CPU **missed** |
| `burst --size 200000 --graph-bodies real --rate 0 --window 60s` | 2.7 GB back in 2.0 s; 1.6 s with exports back to back | 20 s for 10 GB; within 2× | met at this size |
| `editorial`; `space`, each with `--objects 50000 --rate 300 --window 5s` | space back in 5.2 s; 4.2 s | 5 s | the first **missed** |
| `plone --size 4000` | space back in 3.4 s; 0.58 live bytes moved for each byte freed | 2 s; 0.05 | **missed**; see [the trials](everyday-space.md) |
| `erasure --objects 20000 --rate 300 --window 5s` | no node's files hold the bodies after 8.5 s | 60 s | met |
| `upkeep --size 120000 --graph-bodies real --objects 20000 --rate 200 --window 5s` | worst purge lag: 5.0 s alone, 5.1 s beside exports, 5.0 s beside a repair | within 2× | met |
| the same | an export runs at 137 MB/s, and a repair at 141 MB/s | 600 MB/s for a copy | **missed** |

## Live candidates

These are counts, from one run each on six cores of a busy machine, with a 5 s window and `--no-audit`. Each passed its check.

| `./winnow bench ...` | index rows read | target | |
| --- | --- | --- | --- |
| `list`, 1M scattered links with a tail pointer | 2.1 a commit | 10, at any length | met |
| `versions`, 1M | 3.7 a commit | 10 | met |
| `queue`, 1M | 6.1 a commit, the dropped link's included | 10 | met |
| `btree`, `chain` and `candidates`, 1M imported; `scattered-chain`, 30,000 | 2.0 for each candidate kept | | |
| `burst --size 1000000 --objects 20000 --rate 0`, imported | 2.2 for each dead object. No survivor was queued | | |

In the first three, an unrelated orphan went 0.3 to 0.7 s after its window. `growth --size 2000000 --objects 200000 --no-import` measured 17.4 and then 15.8 bytes of index for each object and copy, against a target of 32.

Two shapes miss the 10 rows in `LiveShapeCostTest`. A rotating ring of 20,000 costs 199 a commit, and a version chain that gets 200 pushes a second on 128 partitions costs 26.
[The journal](ranks.md#the-comparison) has all nine shapes.

## Large searches

Each figure is from one run, with the nodes and the client on seven cores of a machine whose other cores were busy (load 30 to 85). The collectors were paced and had only just started, so
times are long and vary by a factor of two; counts and CPU time are firmer. Bursts have a 5 s window and 3M objects with parent pointers. Runs marked † were stopped before their final check.

| case | measured | target | |
| --- | --- | --- | --- |
| Aged, among 9M live, 32 partitions, no editors: reclaimed † | 7.8 s | 15 s for 50M on 64 machines | |
| The busiest of the three collectors' CPU, against the median | 1.23× | 1.5× | met here |
| CPU for each dead object: search and witnesses; all nodes until the Execute | 2.2 µs; 8.6 µs, a third of it the JIT compiler's | 4 µs for all stages | **missed** |
| The same burst, with the coordinator killed in the search; with the leader killed † | 12.8 s; 6.3 s | each adds at most 5 s | met, the first barely |
| The most that a kill adds at any of 26 moments, in virtual time: the coordinator; the leader | 3.7 s; 0.8 s | 5 s | met |
| Shuffled; 61-bit ids. Each among 3M live, at 100 commits/s: reclaimed † | 18.5 s; 35.0 s | within 2× | met |
| 61-bit ids, 1.5M: the slowest commit † | 0.43 s | no stall | while paused it was 0.05 s |
| `dead-chain --live 1`, 600,000 links that each change partition | 41,700 links/s, beside two other clusters | 50,000 | **missed** |
| `git` on Redis's repository: 171,285 objects under 8,465 dropped branches and tags; then the other 29,762 | 138 s; 5.9 s | | |
| Index build of 12M aged objects, with its audit, no editors | 43 to 52 s in three runs; 10 µs of CPU an object on stores and collectors | 90 s for 200M on 64 machines | |

Purging the 3M objects with 61-bit ids took 263 s. With a scattered live list of 2M links, reclaiming went on about 45 s after `rebuild`, on four cores of a busy machine.

## Measured on 0.1.0

The rest of this entry is of 0.1.0. Its graphs are young, with neighbouring ids, and its windows last 5 to 30 s. Its commands are those of
0.1.0; the [changelog](../CHANGELOG.md) says how their options have changed. Each figure is from one run unless several are listed, on 2M objects, and every run passed its check.
The machine's own speed varies by up to a factor of two from hour to hour.

| # | case | target | measured | |
| --- | --- | --- | --- | --- |
| 1 | Ordinary orphans | reclaimed p99 ≤ 2 s; 90% of the bytes back ≤ 60 s | 0.53, 0.54 s; 18, 19 s | met |
| 1 | With the real mix of bodies, on 1M objects | the same | 0.60 s; 56 s. A commit is then 14 KB, and its p99 40 ms | met |
| 2 | One unlink orphans 50M: a tree | reclaimed ≤ 60 s; purged ≤ 300 s | 15 s; 99 s†. 90% of the bytes back at 68 s | met |
| 2 | With parent pointers | the same | 15, 19, 26 s; 82†, 99†, 120 s. 90% of the bytes back at 59, 70, 92 s | met |
| 3 | During those bursts | commit p99 ≤ 1.25× paused | 1.35×, 1.56×, 1.55×, 1.65× while reclaiming; 2.24×, 2.08×, 1.96×, 4.94× while purging. At worst 77 ms | **missed** |
| 3 | | analysis lag ≤ 1 s; case 1 ≤ 5 s | at worst 0.35 s; 0.66 s | met |
| 4 | A hub with 3M referrers | rate and p99 within 10% | rate 1.00×; p99 0.65×, 1.05×, 1.03×, 0.91×. In the median round, at worst 1.01× | met |
| 4 | A folder with 3M children | the same | rate 1.00×; p99 0.63×, 1.08×, 1.20×, 1.06×. In the median round, at worst 1.02× | rate met; p99 **missed** in one of four |
| 5 | A quarter of the commits re-link | no violation; waits p99 ≤ 100 ms | none in 94,336 re-links; their p99 22, 24 ms | met |
| 5 | 1,000 re-links/s into a dying 50M tree | the rest goes ≤ 120 s; waits p99 ≤ 100 ms | 10, 24, 16 s. Of the 36, 55 and 76 commits that met a seal, none waited over 100 ms | met |
| 6 | Latency | p99 ≤ 25 ms | p50 7.1, 9.0 ms; p99 12.5, 20.1 ms | met |
| 6 | Throughput | 20,000 commits/s | 18,345 and 18,444, with editors seconds behind. Analysis and reclaiming kept up | **missed** |
| 7 | 2M objects grow to 50M | lag and rows read a commit within 1.2×; ≤ 3 rows an object reclaimed | lag 0.87×, 0.94×; rows 0.97×, 0.99×; 2.85 an object, and one more to purge it | met |
| 8 | A node dies, at 4,000/s | leader: commits resume ≤ 2 s; others: p99 ≤ 2× | leader 1.27 s; store 1.05×, collector 0.67×, gateway 0.85×, follower 0.76×, against a p99 of 39 ms | met |
| 9 | Collectors down for 10 minutes | commits unharmed; caught up ≤ 60 s | p99 28 ms while down; caught up in 51 s, with a p99 of 96 ms meanwhile | met |
| 10 | Index size | ≤ 32 bytes an object a copy | 10.2, 10.6 at 50M; 22 at 2M, with recent garbage | met |
| 10 | Memory | a store and a collector fit 4 GiB; no growth with the graph or the window | [below](#memory) | fits; grows until its caches are full |
| 11 | A 10-minute window, for 40 minutes | disk use levels off; case 1 holds | 15.0 to 15.2 GB from minute 20 on; 0.55 s; 15 s. Commit p99 24 ms | met |

† Until the fastest copy of each partition had purged. Other runs wait for the slowest, as `status` does.

| # | `./winnow bench ...`, in the order of the figures | commit |
| --- | --- | --- |
| 1, 6 | `editorial`, twice | `b71b9e9`, `15ea7dc` |
| 1 | `space --objects 1000000 --duration 60s --window 10s` | `6883484` |
| 2, 3 | `burst --size 50000000 --no-audit`; `burst --size 50000000 --parents`; that twice more with `--no-audit` | `15ea7dc`; `b71b9e9`; `15ea7dc`, `c5b232b` |
| 4 | `hub --warm-up 20s --no-audit`, four times. The journal has two more with fewer turns, where the folder had 1.09× and 1.39× | two at `4b6762c`, two at `b71b9e9` |
| 5 | `race --duration 60s --window 10s`; the mixed run | `6883484` |
| 5 | `rescue --window 10s --warm-up 15s --no-audit`, three times | `b71b9e9`, then `15ea7dc` |
| 6 | `editorial --rate 20000 --window 10s --duration 60s --no-audit`, twice | `15ea7dc` |
| 7, 10 | `growth --window 10s --duration 40s --no-audit`; the same with `--dir` for `--window`, after `./winnow up --memory-mib 1433 --grace 10s` | `826b1ea`, with builds beside its last minutes; `6883484` |
| 8 | `failover --window 10s --warm-up 20s` | `826b1ea` |
| 9 | `outage --window 10s --warm-up 20s --no-audit`. Its p99 before the outage was 611 ms, which is unexplained | `359da21` |
| 11 | `soak`. Other work shared the machine for its first three minutes | `6883484` |
| the mixed run | `fleet --parents --gap 10 --import --duration 30s --window 10s --no-audit`, on 72M objects | `6883484` |

On a saturated machine, with a load average of 150 to 250, the 50M bursts took 225 and 248 s to reclaim at `cf262ed`, and under half of their bytes were back after 300 s.

Other one-machine figures below are of `6883484`, unless stated.

## What limits the misses

| # | bottleneck | trials |
| --- | --- | --- |
| 3 | CPU. A burst takes about five more of the cores that the ledger and the gateways also run on. No scheduling priority brought purging under 1.5× | [burst-latency](burst-latency.md), [cheap-bursts](cheap-bursts.md) |
| 4 | The disk, which slows for a moment about every 32 s, whatever load has the turn. The same load twice differed by 0.58× to 1.09× in those runs | [measuring](measuring.md#differences-near-the-noise) |
| 6 | About 1.1 ms of CPU for a commit with its read, a fifth of it the generator's, and the waits for a core among some 50 threads. Each of 900 editors has one call open | [throughput](throughput.md) |

## Memory

Caches fill up to what `memory-mib` allows, so a node with room to spare grows with the graph and the window. The `growth` runs
show it. Each store and collector holds the whole graph there, and plans for 8 cores.

| resident MB of the largest store; collector | 2M objects | 50M | peak, loading included |
| --- | --- | --- | --- |
| `memory-mib` 8192, the default on this machine | 1,583; 941 | 3,680; 2,349 | |
| 1433, the default on a 4 GiB machine | 1,037; 893 | 1,721; 1,492 | 2,002; 1,993 |

The second row ran on ZGC; a node of that size now uses G1. With 8192 and a 10-minute window, each held 3.3 GB at 2M objects.

An idle copy takes 0.022% of a core, with 256 on a node. [The journal](traffic-and-idle-cost.md) has the parts of that, and the messages of 1,000 simulated nodes.

`./winnow bench leaks` passed its hour, on eight cores: live heap, threads and descriptors were flat on every node, idle and under load.
The run before it failed, because one store's heap rose by 6.4 MB where 5.7 are allowed. [The journal](leak-check.md) has both.

## Operations

| | measured | run |
| --- | --- | --- |
| `explain` and `status` under load, on 72M objects with a 3M hub (target: 1 s) | slowest of 21 live objects 90 ms; `status` 6 ms | the mixed run |
| Import of 67M objects; their bootstrap, without load | 46 s; 66 s | the mixed run |
| Audit of 19M objects, without load | 9.5 s | `burst --size 50000000 --parents` |
| A hold over 10M orphans is released | reclaimed in 4.4 s, purged in 29 s on the fastest copies. Commit p99 13.5 ms under the hold, 29 ms while reclaiming, 16 ms while purging | `hold --window 10s --duration 20s --no-audit` |

## Backup

These are from six cores of a machine that other work shared, with all 11 nodes and the load on them, so the cores were saturated and latencies are noisy. The database had 1 GB in 400,000 objects.
The run is `bench backup --seed 1 --rate 1000 --connections 100 --objects 200000 --size 50000 --graph-bodies real --duration 25s --warm-up 25s`.

| | measured |
| --- | --- |
| A base, under that load | 88 MB/s. Commit p99 was 196 ms meanwhile, and 54 and 102 ms before and after the backup |
| The log's lag | 173 ms on average, 366 ms at worst. Commit p99 was 85 ms |
| The log's cost for a commit | 1,490 bytes. The nodes' CPU did not rise measurably. In a separate run, the `backup` process took 79 µs |
| Checking and restoring 0.65 GB into three stores | 14.6 s, of which the check takes about 1 s |
| Time to space for a burst of 200,000 objects, at 300 commits/s | 0.9 s beside a backup's log, and 1.3 s without |

## gRPC and HTTP/JSON

`transports --duration 5s`, with 8 callers and no other load.

| call | gRPC p50, p99 | JSON p50, p99 |
| --- | --- | --- |
| read 1 object | 2.4, 6.9 ms | 2.3, 5.1 ms |
| commit 1 | 4.2, 11.5 ms | 4.2, 8.4 ms |
| read 2,000 | 13, 39 ms | 21, 72 ms |
| commit 2,000 | 67, 179 ms | 68, 149 ms |

## Shapes

These run without editors, at `15ea7dc`; `moved` and `wide` at `6883484`, on a busy machine.
Purging reads one more row for each object.

| `./winnow bench ...` | live: index rows read for each candidate kept | dead: rows for each object | all reclaimed |
| --- | --- | --- | --- |
| `btree`, 1M | 5.1 | 2.36 | 2.3 s |
| `chain`, 1M deep | 497, or 2.5 times the chain in all | 2.05 | 1.3 s |
| `scattered-chain`, 30,000 | 48, and they waited up to 4.0 s | 2.01 | 14.5, 12.7 s |
| `candidates`, 5,000 in 1M | 14.7 | 2.58 | 1.4 s |
| `cycles`, 1M | | 2.29 | 1.6 s |
| `moved --import --gap 1 --no-audit`, 50M | 3 for a move; 2 for a cut and paste | | |
| `dead-hub`, 3M | | 2.02 | 1.9 s |
| `wide`, 1M references | 9.3; an edit takes 158 ms | | |

## Separate machines

One run of each, by `tools/fleet-run`, at 4,000 commits/s from 900 connections. A storage machine has one
core and 4 GiB for a store and a collector. The three ledger members and the gateways have 4 to 8 cores, the relays 2, and the client 8. All
traffic is in TLS, through tunnels that use the machines' own cores and take 1 to 2 ms a round trip. Processors differ by up to a factor of two.

Except on 16 machines, the script kills the ledger's leader and one to three storage machines in the burst, so the p99 there is the election's.
Each of these runs passed its check against the model, and its audit. [The journal](fleet-runs.md) has those that did not end.

| storage machines; all machines | 16; 26 | 64; 75 | 226; 241 | 749; 772 |
| --- | --- | --- | --- | --- |
| commit | `cbfb801` | `e57c464` | `6883484` | `6883484` |
| objects; in the burst | 54M; 50M | 200M; 50M | 200M; 50M | **5.7M; 5M** |
| import; bootstrap; audit | 154 s; 69 s; 13 s | 192 s; 123 s; 31 s | 191 s; 71 s; 15 s | audit 18 s |
| commit p50, p99, worst | 25, 62, 156 ms | 29, 67, 143 ms | 22, 54, 116 ms | 22, 77, 120 ms |
| ordinary orphans reclaimed, p99; in the first 30 s | | 1.1 to 1.8 s; 10.2 s | 1.6 s; 8.6 s | |
| hub: rate, p99 | | 1.00×, 0.90× | 1.00×, 0.93× | |
| a quarter of the commits re-link: their p99 | | 115 ms | 75 ms | |
| **burst: reclaimed; 90% of the bytes back; purged** ‡ | **197 s; 242 s; 233 s** | **81 s; 116 s; 178 s** | **39 s; 56 s; 67 s** | 26 s; 33 s; 43 s |
| while reclaiming: commit p99, worst | 48 ms (1.24×), 202 ms | 1.0 s, 1.6 s | 1.4 s, 1.8 s | 2.1 s, 2.4 s |
| while purging: commit p99 | 50 ms (1.29×) | 68 ms (1.31×) | 0.35 s | 1.0 s, at 3,868/s |
| in the burst: analysis lag, worst; ordinary orphans, p99 | 1.2 s; 8.8 s | 0.84 s; 2.8 s | 0.63 s; 3.3 s | 1.8 s; 14 s |
| cores busy: ledger, gateways, relays † | 2.4, 2.9, 1.0 | 3.2, 2.9, 1.7 | 2.6, 3.2, 3.8 | 4.2, 3.0, 6.5 |
| cores busy: stores, collectors † | 4, 4 | 10, 9 | 21, 30 | 52, 77 |
| resident MB, largest: ledger member, gateway, relay | 1,534, 825, 1,188 | 2,557, 847, 2,026 | 2,673, 871, 1,515 | 3,198, 865, 3,100 |
| resident MB, largest: store, collector | 1,556, 1,545 | 1,779, 1,766 | 1,203, 1,276 | 391, 388 |

† On 16 and 749 machines, while reclaiming; otherwise before the burst. ‡ On 64 machines, until the slowest copy had purged; otherwise the fastest.

On 64 machines the burst followed a rebuild of the index. Two earlier runs of that kind took 88 and 84 s to reclaim it, of which the last 13 s were the benchmark's own reads.
A run at `bb4614e`, with no rebuild, took 41 s and had the bytes back in 74 s. What made the difference is not known.

| storage machines | scenario | window |
| --- | --- | --- |
| 16 | `burst --import --size 50000000 --parents --gap 1 --duration 20s` | 10 s |
| 64, 226 | `fleet --import --parents --duration 30s` | 30 s |
| 749 | `burst --size 5000000 --parents --gap 1 --objects 500000 --duration 12s` | 10 s |

| # | target | at 64 and 226 storage machines | |
| --- | --- | --- | --- |
| 1 | reclaimed p99 ≤ 2 s | after the first 30 to 60 s of load | met once warm |
| 2 | reclaimed ≤ 60 s; bytes back ≤ 120 s | with nodes killed: met at 226; at 64 reclaiming took 81 s | **missed** in one |
| 3 | p99 ≤ 1.25×; lag ≤ 1 s; case 1 ≤ 5 s | the kills hide the p99 while reclaiming; while purging it is 1.31× on 64. The lags are met, but an earlier run on 64 had 1.6 s of analysis lag | **missed** |
| 4, 5 | hub within 10%; waits ≤ 100 ms | the hub is met at both; at 64, 12 of 742 waits took longer. The 3M-child folder and re-links into a dying tree were not run | 5 **missed** at 64 |
| 6 | 40,000 commits/s; p99 ≤ 25 ms | see below; p99 is over 50 ms | **missed** |
| 8 | commits resume ≤ 2 s after the leader dies | the slowest commit took 1.6 s and 1.8 s. In two earlier runs on 64 it took 2.0 and 2.5 s | **missed** in those |
| 10 | a store and a collector fit one core and 4 GiB | 3.3 to 3.9 GB after a rebuild and 2.5 GB without; 3.1 GB on 16 machines, with up to 10M objects on each | met |
| 13 | audit and bootstrap ≤ 3 min, with p99 ≤ 1.25× | met without load. Under load on 64 the audit is met too: 131 s, at 1.20×. A rebuild took 184 s, with a p99 of 770 ms, 14 times that after it. Nearly all the stalls came in [18 s of catching up](fleet-runs.md) | **missed** |

### More machines

`throughput --rate 10000 --objects 1000000 --warm-up 25s --duration 15s --no-audit` at `6883484`, with a 5 s window, 3 gateways and 8 relays.

| storage machines | 16 | 64 | 226 |
| --- | --- | --- | --- |
| at 10,000/s: commit p99; orphans reclaimed, p99 | 89 ms; 29 s | 85 ms; 1.9 s | 216 ms; 2.6 s |
| at 10,000/s: the ledger's cores | 3.3 | 3.9 | 3.8 |
| commits/s when asked for 20,000 | 14,997 | 15,951 | 14,494 |

More storage machines help the collector, and not the commit rate: 900 editors with one call open each cannot go faster while a read and its
commit take 60 ms. With 3,600 connections, 16 machines took 18,268 commits/s, but their collectors fell ever further behind, as the status
said. Larger fleets were not tried with more connections, so their ceiling is not known.

A store with three partitions of 175 MB and the real mix of bodies was drained in 12 s, at 1,000 commits/s on 16 machines: at least 15 MB/s a partition.

## The page of 0.3.0

"The box" is the machine above. The targets are those of that time.
A cell such as "4 (9)" is the median and the worst of three runs. **‡** marks a figure from four to eight cores of a busy machine, where counts are sound and times are rough.
**†** marks one that was taken while 0.3.0 was being built, and not again on its final code. "0.2.0" is `fa252377`.

### Time to space

A burst of 5M objects with a 60 s window, under the editorial load. Its bodies take 1,200 MB in all copies. 0.3.0 is `58121b07`.

```sh
./winnow up --dir DIR --grace 60s
./winnow sweep limit 7500000 --dir DIR
./winnow bench burst --dir DIR --import --size 5000000 --objects 200000 --warm-up 20s --duration 10s --no-audit
```

![Disk use in three runs of each release. Both free about 1,000 MB as the window ends. 0.2.0 then takes half of that again for 30 s.](disk-use-0.3.0.svg)

`tools/disk_chart.py` draws this from [samples taken every 2 s](disk-use-0.3.0.csv).

| | 0.2.0 | 0.3.0 | target | |
| --- | --- | --- | --- | --- |
| Ready to reclaim, after the detach | 36 (37) s | 10.2 (10.7) s | 20 s | met |
| Space first back | 1.8 (2.7) s | 5.0 (5.4) s | | |
| **Time to space** | **32 (33) s** | **6.5 (6.6) s** | 3 s | **missed** |
| All purged | 38 (39) s | 18 (18) s | | |
| Commit p99 meanwhile, against paused | 1.50× (1.59×) | 1.54× (1.90×) | 1.15× | **missed** |
| CPU for each dead object | 62 (69) µs | 43 (44) µs | 10 µs | **missed**; the floor is about 1.7 µs |
| Peak disk use, above that before | 429 (433) MB | 280 (316) MB | | |

The stores have freed their part after 2 s. The rest of the time waits for the index to shrink, since the ledger and the index have grown by the whole margin.
Commit p99 follows the busy cores. [The journal](purge-by-ranges.md) divides the CPU. Its three runs of the earlier `1f1bc0fe` took 16 to 19 s to space: disk use passes close to the goal, so a small drift moves the figure far.

Another 482 MB still wait at the end. They are dead objects' headers, which that release kept for up to a week, and removing them is not in these figures.

**At 20M objects** the figures are much worse, and the comparison is not a fair one: the host withheld cores in most runs. Here 0.3.0 is `d5280bcd` †, and cells list each run.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Runs that ended | one; two more, each short of 5 cores, were stopped after 800 s | two; there was no time for a third |
| Cores that the host withheld | 0.2 | 4.8, 3.7 |
| Reclaimed, after the window | 108 s | 10.9, 0.4 s |
| **Time to space** | **183 s** | **89, 66 s** |
| Commit p99, against paused | 83× | 7.7×, 55× |
| Slowest commit | 3.2 s | 0.5, 2.0 s |
| CPU for each dead object | 85 µs | 23, 24 µs |

Against the first working version, `95146a0`, 0.3.0 was not measured. [0.1.0 was](baseline.md).

### Targets

#### The collector's work

| case | 0.2.0 | 0.3.0 | target | |
| --- | --- | --- | --- | --- |
| Index rows read for an editorial commit | 30 | 8.8 † | 8 | **missed** |
| The same in a [tangle](#a-tangled-load) | 307 and rising ‡ | 4.9, rising to 7.4 in 40 minutes †‡ | 10, and level | under 10, but level is **missed** |
| Collectors' cores at 4,000 commits/s | 4.2 (4.3) | 2.9 (2.9) | 1.5 | **missed** |
| Delay of ordinary orphans that link into a pending detach of 1M | over 454 s ‡ | 1.4 s †‡ | 2 s | met |
| A detach shows in `preview` and the metrics | after a tenth of the window, or never | not measured | 2 s | |

[The runs](judge-on-processes.md) of the first row are of `a54423e8`. The collectors' cores, and the p99 below, are of the 10 s before each 5M burst. A collector's profile is flat: applying the log is 23% of it, and calls and their encoding about 20%.

#### Scale

The rows for 200M objects and more are under [Fleets](#fleets).

| case | 0.2.0 | 0.3.0 | target | |
| --- | --- | --- | --- | --- |
| [Bytes that a node fetches](catching-up-in-place.md) after an hour away | all that it holds | An hour was not measured. After 100 s, a store fetched 1.03 times what had changed †‡ | twice the change, plus 1% | met by stores; **missed** by a collector that is behind the log, whose digests alone are 1.2% |
| Others' commit p99 beside a [cold read](cold-data.md) of 10,000 ids, against warm | 19× ‡ | 2.2× and 0.8× †‡ | 2× | **missed** in one phase of two |
| Reclaim lag under [more commits than the cluster can take](overload.md) | grows without end ‡ | at worst 34 s †‡ | 60 s | met under the editorial load |
| [Idle CPU](traffic-and-idle-cost.md) for each copy of a partition | 0.06 to 0.09% of a core ‡ | 0.022% †‡ | 0.01% | **missed**: each idle copy saves its own position |

#### Commits

| case | 0.2.0 | 0.3.0 | target | |
| --- | --- | --- | --- | --- |
| Peak on four cores, [beside the peers](#beside-other-systems) | 3,340/s ‡ | 3,590/s † | 7,700 | **missed** |
| Peak on the box, with reclaiming keeping up | not measured; 0.1.0 had 18,400/s | not measured | 40,000 | |
| p99 at 4,000/s | 16.4 (17.0) ms | 15.3 (16.3) ms | 6 ms | **missed**: the median is 7.4 ms |
| One read at a TID, unloaded | 1.2 ms ‡ | not measured | 0.3 ms | |
| [Adds to one folder](edits.md) of 100,000 | 38/s ‡ | 11,050/s †‡ | 2,000 | met |
| [The leader is killed](leader-exit.md) at 80% of the peak: commits resume | 1.1 to 2.4 s | 0.48 (0.52) s † | 0.5 s | met at the median |

CPU limits the peaks. 7,700 transactions a second on four cores leave 520 µs for each, and the nodes take about 1,000, in [many small parts](handoffs.md).
A leader whose machine loses power closes no connection, so that still costs the election timeouts, about 1.3 s.

#### Beside other systems

Each transaction reads two objects and writes three. Every system keeps three copies with fsync, and shares four cores of the box with the client. Only Winnow also collects an orphan for each transaction.
These are medians of [three runs](handoffs.md#beside-etcd-and-postgresql) †.

| | Winnow | etcd 3.7.4 | PostgreSQL 18 |
| --- | --- | --- | --- |
| Peak transactions a second | 3,590 | 5,130 | 6,880 |
| The servers' CPU for each | 1,020 µs | 490 µs | 420 µs |

Through ZODB, with 8 clients, these are medians and ranges of [three rounds](zodb-storage.md#commits) †‡. The load programs of both comparisons are not in this repository.

| transactions a second | Winnow, three copies | RelStorage 4.3 | ZEO 6.3 | target | |
| --- | --- | --- | --- | --- | --- |
| Small | 273 (190 to 399) | 157 (106 to 230) | 210 (159 to 278) | twice the better peer | **missed**: the servers take 10.8 ms of CPU for each |
| One contended BTree | 51 (48 to 52) | 76 (74 to 88) | 149 (146 to 224) | level with it | **missed**: a conflict waits for the log three times, and ZEO for one fsync |

A cold Plone front page makes 164 round trips †, against about 2,100 without prefetching, so the target of 200 is met. A cold search page makes 315, and misses it.

#### What earlier releases met

None of these was taken again on the box.

| target | earlier | 0.3.0 |
| --- | --- | --- |
| A hub with 3M referrers costs under 10% | p99 0.65 to 1.05× | met on 1,000 nodes, at 0.97×; **missed** on 64 machines, at 1.19× † |
| A quarter of the commits re-link, and wait under 100 ms at a seal | their p99 was 24 ms | **missed** on 1,000 nodes, by 11 of 100 waits † |
| 1,000 re-links a second into a dying tree | the rest went in 10 to 24 s | not measured |
| Analysis lag under 1 s | at worst 0.35 s | met: 0.32 s under the editorial load † |
| Live lists and queues under 10 rows a commit | 2.1 to 6.1 ‡ | not measured |
| An index of at most 32 bytes an object | 16 to 17 ‡ | not measured |
| A store and a collector fit 4 GiB | 2.5 to 3.9 GB | not measured |

### A tangled load

In a tangle, 20,000 live objects are created, moved, linked across and dropped at random, and detached ones are edited and linked to each other.
The target is 40 minutes at 4,000 commits/s with a 5M burst, at a level cost and a reclaim lag under 5 s. **That was not run at the full rate, and was missed at a lower one.**
This is one run of `bench tangled-burst --rate 1000 --objects 200000 --warm-up 60s` at `d5280bcd` †‡. It passed its check.

| minutes | 0 to 10 | 10 to 20 | 20 to 30, with the burst | 30 to 40 |
| --- | --- | --- | --- | --- |
| Commits a second | 999 | 957 | 644 | 504 |
| Index rows for a commit | 4.9 | 5.9 | 37.5, the burst's included | 7.4 |
| Collectors' CPU for a commit | 863 µs | 687 µs | 1,128 µs | 825 µs |
| Worst reclaim lag | 5.1 s | 1.3 s | 10.0 s | 1.5 s |

The burst was reclaimed 0.5 s after its window. The rate fell because the generator spent its time surveying its own model. It now surveys less often, which no long run has tried.

On the box, one tangle held 3,920 to 3,990 commits/s for 48 s, at 4.4 to 5.1 rows a commit and a lag of at most 1.8 s †.
Eight busy cores could not follow that rate in two trials: the lag grew by a second each second, to over 40 s. In the trial whose status was kept, the judge was the limit.

### Fleets

Each column is one run of a 50M burst among 200M objects, under the editorial load, with a window of 10 minutes. The hosts were shared, and in the larger run took up to 60% of some machines' time.
The journal has the command and [where the time goes](where-the-time-goes.md) on 64 machines, and [the larger run](fleet-runs-with-the-judge.md).

| | 64 machines, `418868f5` | 1,000 nodes, about `315edcf3` † | target | |
| --- | --- | --- | --- | --- |
| Storage machines | 64 of one core, each with a store and a collector | 62 of four cores, with 489 stores and 489 collectors | | |
| Kills | none | the leader, a store and a collector every 150 s | | |
| Index build, without load | 369 s | 451 s cold, 200 s warm | 90 s | **missed** |
| Commit p50; p99, before the burst | 29; 69 ms | 48; 170 ms | 15; 50 ms | **missed** |
| Ready, after the detach | 240 s | 476 s | 120 s | **missed** |
| Reclaimed, after the window | 0.9 s | 4 s | | |
| **Time to space** | **9.3 s**, and 17.8 s to stay | **56 s** | 5 s; 15 s on 1,000 nodes | **missed** |
| Editors behind their schedule, at worst | 2.6 s | 124 s | 2 s | **missed** |

- **On 64 machines** the check passed, with no audit. The stores' CPU sets the time to space, and the judge's one core the time until the set is ready.
- **On 1,000 nodes** the check and both audits passed. The build ended only with help, because of a fault that is now mended. Elections had put the window's end off by 57 s, and times count from its real end.
  The limits were the judge's calls to 1,024 partitions, walks whose workers all send to each other, and a leader on a starved machine. When a rack of 129 nodes was cut off for 90 s, commits and reclaiming went on.
  The repairs since have not been run at this size.
- **Two billion objects,** whose times to space should be within twice these targets: **missed**. On 64 machines they were imported in 903 s, but [the index build failed](two-billion-objects.md), so there was no burst.
