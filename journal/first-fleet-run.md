# The first run on separate machines

**Question.** Does the build that works on loopback work unchanged across machines, and what breaks first when a store and
a collector share one core?

**Set-up**, at `4665a5c`: 16 one-core machines with a store and a collector each, on 8 racks; 3 ledger members, 2 gateways
and 2 relays with 4 cores each; one 8-core client. 32 partitions, TLS everywhere, a 10 s window. The round trip was about
2 ms, through tunnels that use the machines' own cores. One run of each.

```sh
winnow bench editorial --url ... --objects 1000000 --warm-up 30s --duration 40s
winnow bench burst --url ... --objects 300000 --size 10000000 --parents --warm-up 15s --duration 15s
```

| at 4,000 commits/s | editorial | during a 10M burst with parent pointers |
| --- | --- | --- |
| latency with the read, p50 and p99 | 24 ms, 97 ms | 23 ms, 1,617 ms; 1,356 ms, 2,101 ms while purging |
| ordinary orphans reclaimed, p99 | 1.4 s | 32 s |
| the burst reclaimed; purged; 90% of its bytes back | | 71 s; 80 s; 85 s |
| check and audit | passed | passed |

A store and a collector together held about 1.3 GB. Ledger members, relays and gateways each used half a core to one core.

**What it showed.** It needed no change to run. But the pacer paced nothing on a slow core, because it counted each slice
as 1.5 ms whatever it took, so the collector starved the store beside it; see [pacing.md](pacing.md). We had expected the
ledger's commit latency to be the signal that mattered. We also saw more system time than user time on ledger members,
relays and gateways: wake-ups and small sends.

[fleet-runs.md](fleet-runs.md) has the later runs.
