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
  Without a limit those cores kept up, at 2,900 a second and a lag under 8 s. With one the lag grew a second each second, and in a longer run the rate fell to about 450.
- **What it costs.** A climb holds up to eight rows for each object, and 1,024 more. Objects that it leaves undecided have their hints read again.
- **Test.** `CountCostTest`: 800 orphans took 7,274 requests for rows before, and now fewer than 400.

## Why it went on slowing

A line was logged for each counted sweep, under the same load. A partition runs four quick sweeps at once, and each mostly waits for its round trips, so those set the rate.

| what the log showed | change |
| --- | --- |
| Moves deepen the graph as it ages. A job of about 22 candidates took 28 round trips at first, and 113 after four minutes | `ClimbedPaths` remembers what earlier counts have climbed, by the rule of `LongPaths`. A job that meets no commit skips the walk down |
| After three minutes the large jobs passed 256 round trips. Each was thrown away and split, and often its parts were too. That was the fall | The budget grows by a round trip for each commit met |
| Two in five large jobs were blocked by another sweep after their count, and split. Each eighth took over half the round trips of the whole | Such a job is tried whole three more times first |
| Jobs of under 32 candidates took over half of the lanes' time. Work that was handed on had a job for each 2 s of the lag | `DueTimes.period` doubles with age, up to a quarter of it |

| guess or option | built | result |
| --- | --- | --- |
| `DueGroups.commitsOf` reads the whole backlog for each request | no | It does, but it was not among a profile's top 30 methods at a lag of 50 s |
| Go down several levels by hints, and climb once for them all | yes, dropped | About 15% fewer round trips in large jobs, and none in small ones |
| Count all that the candidates refer to, as an upper bound | no | One parent pointer or cross link makes that the live graph |
| More quick sweeps at once | no | Not tried. The collectors used under half a core each, but more sweeps would block one another more |

- **What it costs.** Up to 32,768 remembered objects in each leading copy. A lag above 8 s may be overstated by up to a third.
- **Tests.** `CountCostTest`: 20 deletions 40 levels down took 833 requests for rows, and now at most 200. Five minutes of work that was handed on took 68 sweeps, and now at most 30.
  No test shows the larger budget or the retries.
- **Measured afterwards.** The fall comes later, but it still comes. These are single runs of that load on seven cores of a shared, busy machine; the first had the log lines on.

  | | lag at 212 s, or just before | reclaimed by then | later |
  | --- | --- | --- | --- |
  | before | 131 s at 203 s | 369,000 | under 1,000 a second by 243 s |
  | after | 6 s | 528,000 | the lag grew from 232 s on. At 404 s it was 174 s, and 125 objects went in a second |

## A bound in place of the count

The load's graph ages toward one tangle: paths of hints pass 180 steps, and the garbage that uses keep is joined by cross links. Every counted sweep was logged again.

| what the log showed | change |
| --- | --- |
| The exact count climbs anew for each level that it goes down, and walks each deep path by itself. Two full jobs took over 1,000 round trips and about 50 s each, and others were thrown away at their budget | `EverydayCount` first seeks an upper bound (`OrphanBound`). What has no proven path from the root counts, so nothing is proven detached. All levels share their round trips |
| A counted search was widened to other jobs' candidates, and one undecided candidate split its job | Within the bound, a sweep takes what it would with no limit |
| A first bound followed only hints, and took 200 round trips for a job | It tries all referrers while a round trip has few rows, and a row brings its referents along |
| It gave up at 50,000 rows, which a full job reached after 300 s | It forgets what is decided, and only the rows that it holds are kept to that |
| The lanes were full, and waited 30 to 60 ms for each round trip | Eight quick sweeps run at once while the limit can bind |
| With no limit at all the rate held, but the lag grew to 219 s in 436 s | [Another bug](old-orphans-dated-new-sets.md) |

| option | built | why not |
| --- | --- | --- |
| Go down with no climb at all | no | Cross links make that the live graph |
| Use `Reattached` beside the bound | yes, dropped unmeasured | Three climbs in a row. The bound ignores later links instead |
| Count ahead of the sweeps, once for each commit, and share the verdicts | no | It would take the count off the sweeps' path. It needs verdicts that outlast a change of leader, of limit and of index |

- **What it costs.** Where the bound fails, up to 256 round trips and one for each candidate, or 50,000 rows and 128 for each candidate, come before the exact count.
  A live list that is edited far from its end pays that, and so does the paste of a large folder. Twice the quick sweeps may hold twice the rows.
- **Tests.** `CountCostTest.theLevelsBelowADeletionShareOneClimb`, which was expected to fail, and `oneDeepCandidateDoesNotSplitItsJob`. The mutants `bound_*` guard the bound's rules, and `count_old_paths` the age of a remembered path.
  The bound ends near a list's end without a walk, so `count_remembers_paths` now has the story `soDoDeletionsFarFromItsEnd`; `count_queued_only` moved to `EverydayCount`. No test shows the eight sweeps or the budgets.
- **Measured.** One run each of the tester's load, on eight saturated cores of a busy machine. The run with the limit had log lines on.

  | | commits a second | objects a second | lag |
  | --- | --- | --- | --- |
  | no limit, before these changes | about 3,200 | about 3,000 to the end, at 436 s | 219 s |
  | limit, 240 to 490 s | about 3,900 | about 3,600 | 52 s, rising to 213 s |
  | limit, 490 to 600 s | about 3,800 | about 2,600 | 319 s |
  | limit, 600 to 700 s | about 3,300 | about 1,500 | 407 s at 708 s |

  So the tester's script, which fails at ten minutes after 700 s, would pass. At 470 s the queue was about 3 s long, and the rest of the lag was work that had been handed on. Near the end it was up to 78 s long.
- **Still open.** The fall is later and milder, but a longer run would miss the ten minutes. Each sweep goes anew through all the garbage below its commits that uses keep, and this load makes that grow without end:
  the bound held 6 objects for each candidate at 200 s, and 22 at 680 s. Counting ahead of the sweeps is the option to try. No run without a limit lasted 700 s, so its share of the fall is not known.
  `CountCostTest.sweepsThatFollowOneAnotherShareTheirWayThroughGarbageInUse` is expected to fail.

## Since the judge

See [the judge](../judge.md). Sweeps no longer count. `EverydayCostTest` has the cases, and the one that was expected to fail passes.
