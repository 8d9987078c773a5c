# Lags fell when a node restarted

**Found by** independent testers (models): the purge lag read 127, 63 and 134 s while the slowest store restarted. We then read each lag's sources for what lived only in memory, and wrote a test for each.

| what restarted | what fell | cause | fix |
| --- | --- | --- | --- |
| a slow store, alone or with all nodes | purge and erasure | A store that was down counted for nothing, and for purging also one that had yet to open its copies. A new leader kept the old reading for only 3 s | `SilentNodes` |
| a slow ledger member, or the leader | erasure, from over 80 s to 0 | Members' files were not in the `Analysed` record, and counted only while heard | The same |
| a store whose pruning had freed nothing yet | purge and erasure, from 60 s to 0 | Its date was guessed from the newest death | `SavedDueTime` |
| a store in a compaction | purge, from 115 s to 0 | Its date was not saved | The same |
| the one collector that had kept up | analysis, from 30 s to 0 | The ledger keeps the best position that it has ever seen | The copies that are up count too |

The reclaim lag did not fall at any restart that we tried. What it records, that orphans have gone, cannot be undone.

**A silent node keeps its lag for a minute, and adds none.** Letting it grow would turn every dead store into a growing lag, and hide the others until it is replaced. Keeping it for ever would do the same for a slow one.

**Costs.** A new leader does not know which node was the slowest, so any node that is down keeps that lag for the rest of its minute. A restart that takes longer still shows a dip.
A collector that has restarted reports nothing until it has heard from the log, and until then the analysis lag is the recorded one.

**Tests.** `RestartLagStoriesTest`, and the two tests after `SpaceTest.theLagOfPruningOutlastsARestart`. The saved date of the review of kept versions has none of its own.
