# What a hub of three million referrers costs

The target is under 10%, and 0.5.0 never measured it. `bench hub` compared rates and latencies, which hide a cost while cores are idle. It now reports each role's CPU for a commit too.

```sh
./winnow bench hub --objects 300000 --rate 1500 --duration 30s --warm-up 60s --no-audit --seed 1
```

This is one run of the default cluster on four crowded cores, in which the four loads took 15 turns each. In the hub's turns every commit also links or unlinks the hub, and in the folder's a folder of three million. The final check passed.

| µs of CPU a commit, on all nodes of a role | collectors | stores | ledger | gateways | all | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 362 | 475 | 646 | 390 | 1,873 | 49.5 |
| plain again | 378 | 422 | 667 | 428 | 1,895 | 51.8 |
| hub | 373 | 414 | 697 | 403 | 1,887 | 45.1 |
| folder | 344 | 443 | 660 | 419 | 1,866 | 38.2 |

**The target is met here, and nothing was changed.** In all, the hub lies between the two plain loads. The ledger's 6% above their mean is the most on any role, and the two plain loads differ by up to 12% on one role.

At this rate much of the CPU is for pulls and wake-ups, so the hub's share may be larger at full load. The editors' objects fill few of the hub's chunks, which stay in memory. An earlier run on 64 machines [had a p99 of 1.19×](earlier-figures.md), and was not repeated.
