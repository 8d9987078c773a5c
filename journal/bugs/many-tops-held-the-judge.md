# A small detach with many tops held the judge for a minute

**Found by** our own [overload runs](../overload.md), and listed again by an independent tester (a model). One commit of a few thousand orphans was judged for 60 s on saturated cores.

**Cause.** Up to 256 tops were searched one after another, so that each gets its own group in the trash. Each waited for the log once for its orphans, and again for any new ranks.
Afterwards every group was also a set of its own, with its own seal and `Execute`.

**Fix.** Small groups are still searched in turn, but each search is told what the earlier ones found, and their pieces and ranks are logged together. When they are due, a partition that has many small groups of one commit sweeps them like ordinary candidates.

| option | built | verdict |
| --- | --- | --- |
| Search all tops together | no | `preview` would lose the size of each top |
| The same, and divide the orphans by a second walk | no | It reads a huge detach twice, and the size is not known beforehand |
| **Share only the waits for the log** | yes | Round trips between collectors are still serial, about 15 a top |

**A wrong guess** was that the judge was all. With 250 tops every 2 s on real processes, the judge had been 13 s behind after 22 s, and was then 2.4 s behind, but the reclaim lag was 7.5 s in both. That showed the sets.
Their fix was counted only in the simulator: under 25 sets in place of 250.

**Cost.** A search may read ranks that up to 255 waiting lines are about to lower, and so climb a short path twice.

**Test.** `SlowShapesTest.manySmallTopsShareTheirWaitsForTheLog` fails without either half.
