# Deciding a large commit's unseated objects together

An object is **unseated** when its support is dropped or dead. **The problem:** the judge [climbed from each by itself](bugs/judge-goes-one-at-a-time.md), a round trip a link, on one core.
Real archives unseat millions. Some are dead, like documents with inner parent pointers. Others live, like pictures that a live page shows through 20 revisions.

## The options

Only the chosen ones were built. The counts are for `bench burst --documents` with 50 million objects, from its shape or scaled from a run with 2 million.

| to find the dead | verdict |
| --- | --- |
| Flood up from all the unseated, then down from the anchors. The tester's design | It reads every live chain above a picture twice, 33 million rows each time. With one rank for all that a build wrote, it goes up to the root |
| Flood down all references, and take back what has an outside referrer | One link from a dead page into a live tree with parent pointers floods the whole database |
| The same, entering an object only if its other referrers are its own referents | It needs only bitmaps. But a link in both directions does not say which end is the parent, so it also climbs into live trees |
| **Flood down the supports, and take back what has an outside referrer** | It reads the dead once, and only those of the living that rest on them. [The judge's first design](judge.md#where-the-code-departs-from-the-model) rejected this for two reasons, which are answered below |

| to give the living new supports | lines in the log |
| --- | --- |
| Lower the path above each | About 35 million |
| Raise each above any unmarked referrer, with all that rests on it | 7.9 million. Most are for live chains whose middle rested on the set |
| **The same, but an object with a build's rank rests on another, once the supports above that are seen to lead to the root** | About 3 million, for 2.5 million unseated |

## How it works

**A fall** is two floods on the walk's workers. The first carries references, not ids, so that an object is entered only from its support. They are packed to about five bytes, and kept for a worker that replaces a lost one.
Each entered row's referrers go to their own workers as bitmaps. Those that were never entered are the outside referrers, and the second flood goes down from them, within what was entered. The rest is dead.

- That is true **wherever the first flood stops**, so it may be cut short, may skip hubs, and may jump along chains.
- A live object that rests on another live one is seen in passing, so the border needs no second reading.
- Millions of references to one hub would all go to one worker. A sender stops after 64 in a batch, and leaves that object to the judge's check.

**A raise** proves nothing alive. It only keeps the rule that a support ranks lower, so if the new support turns out dead, the object is unseated again. Helpers find raises for portions of up to 49,152.
The judge takes those that do not conflict, and puts each one's lines in one record. So every record leaves the ranks in order, and a judge may die between any two.

**A sample chooses between them.** The judge climbs from eight of the unseated, as before. If they are all one component, that finds it, and the benchmark's old shape goes as it did.
If some are dead, a fall follows, which may read four times what the sample promises. That bounds the waste in a huge live subtree. If none is, the others are raised. The sample doubles each time, so whatever neither can decide is climbed in the end.

**Documents are recognised early.** If most of what a set refers to has only its own parts as other referrers, the fall starts from the set at once. That one also stops at shared objects, which are then simply unseated, so it seldom needs a second flood.

## What we got wrong

- **Raising looked safe in any order.** It is not: a parent that is raised before its child breaks the order, and the next attempt may never come there. With parent pointers, no order is safe. Hence one record for each raise, and a bound on its size.
- **A raise above an object of the same commit** would hide the raised one from readers of the last verdict, which take a higher rank to mean a later birth. Those are left to a climb.
- **We first raised everything.** The benchmark's random links land in the middle of live chains, so 98,000 unseated objects took 317,000 lines. Resting on an equal brought that to about 125,000.
  It is allowed only if the old support is known and marked: two copies may differ in which supports they lack, and two helpers could otherwise close a cycle. It also ends a [mend](mending-supports.md) that is under way, which then begins again.
- **Leaving all shared objects to the fall** tripled the rows for a B-tree with chained leaves, which one climb finds whole. One climb now comes first.
- **We did not compare a raise with a climb.** An independent tester (a model) deleted an old folder tree whose 20,000 documents were also in a new one. All their 1.9 million objects were raised, where 0.5.0 lowered 43,000.
  With documents too large to raise, every doubling of the sample tried them all again, and there was no verdict in 150 s. A raise may now take no more lines than the sample's climbs did, and after a reseating that leaves over half, all are climbed from.
  Those cases take 2.4 and 1.4 s. They still read about three times the rows of 0.5.0.
- **One long live chain wasted every fall,** as the same tester found. Both floods were cut short at the same depth, and a second flood that is cut short proves nothing. It may now go twice as deep as the first.
- **The collector did not shrink.** Sweeps in the trash still need the climbs and the sift, and the judge needs them for its samples, long live paths and rows without supports. It grew by about 1,500 lines.

## Measured

One run each, on seven cores of a crowded machine, so trust the counts. The figures for 0.5.0 are the tester's. The steps were not timed each by itself. [Together they were timed alternately](the-real-shape.md#on-one-quiet-machine) with the old judge.

| the tester's scripts, with 32 partitions | 0.5.0 | with falls and raises |
| --- | --- | --- |
| 12,000 documents of 30 objects | 20 and 44 s, 83,000 calls | 2.2 s, 2,328 calls |
| 120,000 | | 2.1 s, 3,030 calls |
| 80,000 pictures under 20 revisions | no verdict in 640 s, 1,570,000 calls | 1.9 s, 5,672 calls |
| 800,000 | | 12.1 s, 11,599 calls |

Those are of the first two versions below.

| `bench burst --documents --rate 0`, 2 million objects | entered | rescued | lines | verdict, s |
| --- | --- | --- | --- | --- |
| 1. Falls and raises | 2,292,663 | 290,900 | 317,000 | 8.8 |
| 2. And resting on equals | 2,292,663 | 290,900 | 125,000 | 6.9 |
| 3. And the early fall, with hedged rounds. The machine was far busier | 2,001,763 | 0 | 99,000 | 11.7 |

### On 64 machines, the second version took 253 s

The target was 60 s for 50 million objects. One machine had shown none of this.

| phase | s | why | the third version |
| --- | --- | --- | --- |
| The pass, and the climb over 519,000 folders | 23 | Small batches between all workers: about one for every four rows | The same |
| A flood that found nothing, and a check of the border | 20 | Each reads nearly every block once | Gone |
| The first flood | 29 | Most machines were done after 12 s. Two had far more rows, as we read it because slow ones were avoided | It no longer enters the live chains |
| The second flood | 21 | About 22 levels | Gone for this shape |
| Pieces, and a sample | 12 | The judge's one core, and the log | The same |
| Reseating | 122 | Three turns of about 40 rounds. In 5 s the median machine worked for 30 ms, and one or two for 3 to 5 s, on as many rows. Every round waited for those | One turn, with fewer rounds, which are hedged and keep their blocks |
| Two more reseatings | 25 | Raises that conflicted, and chains that crossed portions | Fewer are left |

**Our wrong guess** was that the judge's core would bind, through its three million lines. Nearly all machines were idle for nearly all of the time.

The fourth version [took 122 s there](the-real-shape.md#the-second-run).

### Histories like git's: an attempt that was not kept

[This patch](tangles-by-falls.patch) to `dcbee9a6` has the judge make a fall wherever it would [sift](sifts.md), from all of the commit's tops together, with shortcuts that each worker finds from its own samples.
It passes `aLargeSiftDoesNotPassEveryRowThroughOneCollector`. A history of 1.3 million objects took 34 s, and the sift 46 s beside it. Half of that went to the survivors' climbs along the main line.
But with 4.9 million, the first flood took 57 s and **collectors of 1 GiB then ran out of heap,** which the sift does not. A hash id takes 16 bytes in each set that holds it, and the judge copies the entered set three times for the fence.
Workers that keep their own marks as the fence would spare that. With the sift, 4.3 million orphans had their verdict in 241 s. So the target of 20 million in three minutes is missed, and the sift stays.

## Checks

The judge's model was not extended. The simulator's oracle checks every verdict against a walk of the whole graph, and the ranks after every record.
`ManyUnseatedStoriesTest` draws sites with birth ranks, after a build, during a mend, and with collectors that crash in the floods and between the raises. 150 further sites of each kind were clean with the second version.
It catches seven mutants: no second flood, no check of the rescued, no border, a raise onto what rests on it, a raise that leaves that behind, raises that conflict, and an unproven chain. `SupportStoriesTest.aMendBeginsAgainAfterAReseating` shows that a mend begins again, but no test builds the cycle that this prevents.

## What is left

- **Lines still pass through the judge,** at about 1 µs each here. Helpers could log their own only in records that name no predecessor, and a deposed judge's could then change what the next one relies on.
- A fall is not adopted by the next attempt, since it depends on supports that the last one may have changed. A judge that dies costs its whole time again.
- A commit with up to 256 tops has each searched by itself, so that each has its own count.
- Before an upgrade is finalized nothing is raised, and shared pictures are climbed from as in 0.5.0.
- A fall is cut short once a node's workers hold a quarter of its heap, and climbs take over in the end. That has not been run at a size where it binds. The judge holds the entered set several times, which nothing bounds.
- Many live subtrees that are too large to raise, below long chains, are still climbed from one at a time, unless a build has ranked them and they rested on the dead. `JudgeCallsCostTest.evenIfEachHasTooManyPartsToBeRaised` is expected to fail.
