# Shapes that took a round trip a link

**Found by** an independent tester (a model), with 16 partitions on busy cores. Each passed the ten minutes.

| shape | then | now, one run each on four cores of a crowded machine |
| --- | --- | --- |
| a rebuild over a live list of 2M links | nothing reclaimed after 600 s | an orphan went 37 s after its window |
| a ring of 3M links that is linked one way | 2,640 links a second | all after 48 s |
| a chain of 1.6M links that each refer to the next two | 1,760 links a second | all after 17 s |
| a history like git's, of 1.3M objects with 24,000 branches, whose oldest sixth stays | 27,993 of 1.15M after 618 s | all after 216 s |
| the same, if all of it goes | 377,667 after 612 s | all after 264 s |

**The audit** marked a link at a time, and no sweep starts before a build's audit ends. It now takes [shortcuts](../sifts.md).

**The ring.** A climb first followed hints all the way round, and that flood never jumps. Hints are now given up after 32,768 hops.
A longer live chain pays for this with a survey, and a walk that is made again without jumps. The first try gave up after 4,096 hops, and `RankStoriesTest` caught that cost: a live list of 6,000 had about twice the rows read.
The survey's walks went toward where the flood comes from, and a link that holds other objects does not say which referent that is. From a one-way link they now go the flood's own way, up its lead.

**The chain with shared links** was decided one link at a time, by a descent and then a `Confirm`. **In the history**, each branch had a sweep of its own, which stopped at the first commit that another branch held.
Both are now decided at once, by a [sift](../sifts.md).

**Under a sweep limit** that can bind, none of the history had gone after 283 s. Each partition's sweep counts the whole commit. We read in the code that one whose sift met an older sweep's claim went on to count by walking, a level at a time.
It now waits for the older sweep, except at every 64th attempt, since the claim may be a walk of a live list. With that and [a shorter proof](count-walked-a-live-list.md), all went after 211 s, in one run on three cores.
The simulator does not show this failure, since virtual time charges nothing for rows. Its histories under a limit passed before, and one of them now takes longer: its bound is twice that without a limit.

## What is left

Each has a test that is expected to fail. None has been run at a size that passes the ten minutes, and no fix was built.

| shape | test | what a fix needs |
| --- | --- | --- |
| A live list is given new ranks at two round trips a link. The lag shows it, though no orphan waits | `aLiveListIsGivenNewRanks` | Ranks must fall from the top down, so the pieces between samples need their depths first |
| The count goes down a long detached chain in use a link at a time, and the commit's other orphans wait | `anOrphanThatIsCountedWithALongChainInUse` | Jumps in both the descent and the climb that shows each link detached |
| A tester's mix of tangles of up to 25,000 objects, which are dropped and re-linked under a limit, still lagged 89 s and rising after two minutes. It drains in 3 to 40 s without a limit | The same test, if the cause is the same; that was not shown | |
| A sift gives up after four million rows off a chain, so a larger history goes in many small sweeps | `aHistoryThatIsTooLargeForASift` | Another way to tell that it is among the living |
| A tangle that refers to a large live tree has that tree read three times, under claims | `aTangleThatRefersToALargeLiveTreeLeavesItUnread` | The same. Stopping at ranks [found almost nothing](../sifts.md), and going down in stages [slowed histories](../sifts.md#stages-which-were-taken-out) |
| [One slow machine](../pacing.md#the-slowest-machine-decides) holds up a large sweep | `oneSlowMachineHoldsUpNoSweep` | Moving a slow worker's partitions, and a free choice of witness |
| An index with no supports queues every survivor of a burst | `RankStoriesTest.norDoesOneWhoseFloodOfSupportsFailed` | A flood that can be run again; two floods' supports could form a cycle |

The tester's script for the history expects 441 orphans too few, since it takes files that one commit replaced twice to be reachable. A walk of its input gives 1,148,352, which is what went.

**Tests.** `SlowShapesTest`, whose random chains and histories have a bound on virtual time, and `AuditStoriesTest.aLongLiveListIsAuditedInFewRoundTrips` and `shortcutsMarkOnlyWhatIsReached`.

## Since the judge

See [the judge](../judge.md). It cured four of these: the live list that got new ranks, the chain in use under a limit, the tangle beside a live tree, and survivors that were queued for want of supports. The last now cost the judge a climb each instead.

A slow machine [now loses its share](../slow-collectors.md).

## The judge climbed again from what a sift had left

A change elsewhere moved the order of replies, and one random history in `SlowShapesTest` went from 0.6 of its bound to 2.4 times it. A sift had found all but 91 of the dead. Seven more climbs then each
followed a live referent to below the lowest rank of the whole set, at up to 1,300 round trips each. The judge checks all survivors afterwards anyway, against their own ranks, which took about 110 round trips for all 2,879.
So after a sift it now climbs no more, and that history takes 0.75 of the bound.

## A history of five million objects, under the judge

One run on real processes, on six cores of a machine with a load average near 250. The history had 450,000 commits and 90,000 branches, and 4.3M orphans once only its oldest sixth was kept. They had not gone after 618 s.

**The sift did not give up**, since its jumps lengthen what it may read. Its floods ended after about 320 s, of which 151 s were down, and 70 and 52 s up.
The judge then looked for supports for the survivors, which hang from a chain of 75,000 commits. A later profile showed it in a climb and in `PathReranker`, which both take a round trip a link.
So a fix needs both sifts that are spread over the collectors, and a path that is found among the visited rows after reading them in bulk. Neither was built.

`aHistoryThatIsTooLargeForASift` still fails, but no longer sifts at all. With four candidates a batch, the judge finds that history by many short climbs, one after another.

## The survivors of that history

We ran the same history again, with a profile. The sifts took 3.5 minutes, and the rest went to the survivors. The guess that sifts had to be spread was wrong at this size.

| cause | fix | test that fails without it |
| --- | --- | --- |
| All survivors were first confirmed in vain, since the live main line was too long. Each then had a climb and a record of its own | A batch is finished before the next begins, and its rest is confirmed again after 1, 2, 4 and more climbs. Short paths share a record | `theSurvivorsOfAHistoryShareTheirRecords` |
| A climb that had jumped was made again without jumps, and its path was then found going down. That is three round trips a link | `BulkPathFinder` reads the visited rows in bulk, fills the gaps side by side, and finds the path in memory | `aPointerThatJumpsAcrossARing` |
| Where ids ascend along the list, every climb was too short to jump | The climbs are in random order, and the judge gives up hints after 8,192 hops | `survivorsThatHangFromALiveListInTheOrderOfTheirIds` |
| The job that proposes the marked group waited for a quick sweep of the other branches' tips. That took 20 s with 1.1M orphans, and is the likely cause of a gap of 90 s with 4.3M | It starts at once | None: the simulator charges nothing for the rows that made that sweep slow |

With the first two fixes, the 4.3M orphans went **477 s** after their window, and 1.1M went after 131 s. Each is one run with one store, on four cores that also ran builds, and for a while another cluster.
The two were not timed apart, and the last two came later.

**The dead chain of 200,000 links** that took 146 s was slow to load, and not to reclaim. The benchmark loads it from the bottom up, so the judge had to give a whole chain its ranks. The detach itself is judged in 2 s.
Before the third fix it had not gone after 130 s, and with it after 90 s, on crowded cores. The judge still gives each link about three ranks.

**Cost.** The judge holds about 50 bytes for each link of a path, up to a million links. A live list of over 8,192 links is now surveyed for jumps, which scans a small index.

## A live path that is too long to hold

Beyond a million links, `BulkPathFinder` gave up, and the path was climbed again and lowered a link at a time.

**Fix.** `SampledPath` climbs from a sample of the visited objects, side by side, each as far as the next samples. It keeps only the ends of those pieces, and reads the pieces on the path again as it lowers them from the top down.
Every support is a reference that it has just read. If it gives up, the old way is taken.

**Tests.** `aLivePathThatIsTooLongToHold` failed before, and passes with its bound unchanged. `LongPathTest` checks every rank and support on other rings, and after a crash half way.

| attempt, on a path of 10,000 links with room for 2,048 | round trips until the orphan went; the bound is 5,000 |
| --- | --- |
| A fixed number of climbs, planned to fill a quarter of the memory. It gave up if they overflowed | 5,125 |
| Climbs for half of the memory, of which half are put back if they overflow | 3,750 |

**A mistake on the way.** Putting climbs back could keep the one that was too wide, whose second reading then failed at every attempt. We saw that by sending every path through `SampledPath`:
seeds 62 and 138 of `RandomHistoryTest` never settled. Such a piece now makes it give up before it lowers anything.

**Cost.** The path's rows are read twice after the climb. It has run only in the simulator, with that small memory.

## What the test of the large history shows

`aHistoryThatIsTooLargeForASift` sets four candidates a sweep, to make a sift give up early. That also makes the judge's batches tiny. We tried giving the judge the standard 2,048 while the sift's bound stayed small.

| batches of 2,048 in | round trips; the bound is 3,000 | sifts | rows read, for 23,796 orphans |
| --- | --- | --- | --- |
| neither | 6,000 | 0 | 94,246 |
| `Search` | 6,000 | 0 | 94,246 |
| `Extend` | 5,000 | 14 | 316,665 |
| both | 1,375 | 1 | 218,553 |

The last would pass the test. We did not keep it: with the standard tuning it changes nothing, so no real history would go sooner.

### Still open

- **The time is linear in the history,** and one collector leads each sift, which reads the dead about three times. With 4.3M orphans in 477 s, ten minutes hold about 5 million. A window that is longer than the walk hides it, but later large detaches wait.
  Spreading the sifts was not built. Workers would need two more kinds of flood, and the sift's shortcuts. `aLargeSiftDoesNotPassEveryRowThroughOneCollector` is expected to fail for this reason, and the test above for its own.
- **A live path of over a million links that samples do not cut into pieces** is still lowered slowly, as when each link refers to the next four. `LongPathTest.linksThatReferToTheNextFour` is expected to fail.
