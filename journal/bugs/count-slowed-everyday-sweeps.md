# Once the sweep limit could bind, everyday reclaiming fell behind for good

- **Found by** an independent tester (a model), with mixed editing at 3,900 commits a second and no faults. No commit came near the limit.
- **How it showed.** Once the database had more objects than the limit, about 150 objects went in a second, against 3,000, and the lag passed ten minutes.
- **Cause.** The count's hints were followed for all objects together, but all else went one object at a time: the walk that tells whether a later commit cut an object off, and the halving that finds which of a batch are reachable.
  A quick job that passed 256 round trips was thrown away and split. The later a sweep was, the more rows had a later drop, so the lag fed itself.
- **Partial fix.** `JointClimb` climbs from a whole batch, holds the rows, and decides each object from them. `PastPaths` takes all its walks a level further in one round trip. The rules are the same, and what the climb leaves undecided goes the old way.

| option | built | why, or why not |
| --- | --- | --- |
| First count an upper bound that ignores later commits | no | An edit just before a large detach would count all of that detach |
| Cache rows under the old walks | no | The misses would still come one at a time, and a cached row hides a survey's result |
| A larger budget for quick jobs | no | The calls would be as many |

- **Measured.** The tester's load on real processes, one run each. At 1,000 commits a second on three cores, the lag peaked at 11 s, against 31 s before; both caught up.
  At 3,200 a second on seven saturated cores, about 1,900 objects went in a second at first, and a second run, of 100 s, gave up no count and sent none the old way.
- **Still open.** Without a limit those cores kept up, at 2,900 a second and a lag under 8 s. With one the lag grew a second each second, and in a longer run the rate fell to about 450 once the lag had passed 170 s.
  The cause of that fall was not found. It may be that jobs which are far behind pass their budget again, and are split. No test shows it.
- **What it costs.** A climb holds up to eight rows for each object, and 1,024 more. Objects that it leaves undecided have their hints read again.
- **Test.** `CountCostTest`: 800 orphans took 7,274 requests for rows before, and now fewer than 400.
