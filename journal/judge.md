# One judge in place of the counts

## The problem

The index knew only the present. The sweep limit, `preview`, `explain`, the metrics and the lag each guessed what a commit had detached, in about 4,000 lines.
Three rounds of patches left the same kinds of fault: a move before the first count let a detach pass unasked, and a database larger than its limit counted on every sweep,
which took the lag to 407 s after 12 minutes. Each patch added a field to the row's "last drop", which had nine by the end. The missing fact was the past.

## The trial before the change

A Python model with a brute-force oracle compared a judge with a rival that had dated references and no marks. The figures are that model's, in rows fetched and round trips.

| load | judge | rival |
| --- | --- | --- |
| an old tangle, rows a commit | 2.4 to 2.8 | 8.7 to 16 |
| 3,000 additions with B-tree splits | 63,181 and 60 | 123,669 and 1,949 |
| a delete inside a detached folder of 50,000 | 1 and 1 | 50,000 and 23 |

Dates alone make a count exact but not cheap, because a lower referrer may itself be detached. So the index also remembers what is detached.

## Where the code departs from the model

| the model | the code | why |
| --- | --- | --- |
| Dates are spans in each row | Pages by commit, chained from the row's last use | Spans would stay in rows that are never written again, or need a second write of each. A map in memory has no bound when the judge is an hour behind |
| The judge reads every change of every commit | Partitions list only what can matter. The judge adds what follows from its own decisions, from the changes that come with each row | One thread must follow 40,000 commits/s, and most commits only add |
| The ledger refuses a verdict that does not follow the last | Every reader of the log ignores it | The same effect, with no state in the leader between append and commit |
| A batch is rehearsed again after every round trip | Each commit is rehearsed once, in a fiber | Work does not grow with the batch's depth |
| Marks are in rows | Large ones are bitmaps | 50 million marks, or their undoing, would rewrite 150 million rows |
| What is linked again gets fresh ranks | It keeps its ranks, and its supports are checked | The undo of a large detach would have lost all its supports |
| One search | A search in memory for batches, and the sweeps' own for a large commit | That search cannot be batched across commits, since each reads as of its own TID. It already spreads, and skips along chains |
| Only climbs | A deep climb is decided from below | See next |

**The old search is sound but not complete:** it leaves hard cases to the release. Making each of its shortcuts exact looked endless. So the judge wraps it in a loop
that logs what was found, checks the support of everything that those referred to, and searches again from any that has none. Exactness rests on that check alone.

**Rejected without building it:** judge a large commit by one flood down the supports, then rescue what has an outside referrer. It needs no climb and no sift.
But a flood between partitions carries bitmaps, and so does not know which referrer it came by. And a live tree whose support happens to lie in the dead one would be read whole.

## What failed on the way

The figures are rows read for each commit in `LiveShapeCostTest`, judge, sweeps and witnesses together. The bounds are the test's, which 0.2.0 met.

| step | ring (80) | old payloads (40) | recently used (10) | B-tree (10) |
| --- | --- | --- | --- | --- |
| the model's rules | failed | failed | failed | failed |
| deciding from below, and skipping changes that were harmless when analysed | 24.3 | 27.7 | 31.2 | 10.6 |
| sending a listed row without reading it again | 23.8 | 26.3 | 28.5 | 8.1 |
| a climb that reads ahead stops at another's trail | 23.8 | 26.3 | within 10 | 8.1 |

In the first run one of the four did not finish, and the others read 11.5, 13.5 and 344 rows a commit; I did not note which was which. The two changes of the second step were not measured apart.

- **A serial judge turns every slow shape into everyone's delay.** With only climbs, six tests of "a small orphan does not wait for a walk" failed, most within one commit, where overtaking cannot help.
  All were a small object at the end of a long live list. What rests on it is small, so the judge now goes down instead, and raises its rank. That also cured two shapes that had been open.
  Ranks no longer only fall, so a dropped support is forgotten once the object is marked.
- **Reading ahead went the wrong way.** Climbs that share round trips ignored each other's trails, and so wandered 48 links down a doubly linked list. I first blamed the spacing of ranks.
- **The second walk.** At first sweeps searched a large set again: 3.1 reads a member against a bound of 2.2. A group is now proposed as it was marked, and the witnesses find out whether older orphans refer to it.
  If they do, it is still searched again. Searching only from those would be cheaper.

## Can one thread keep up?

`bench editorial --objects 200000 --rate 1500 --window 10s`, on a crowded machine, so CPU was counted and nothing was timed. The flight recorder sampled each collector's CPU time every 5 ms for 40 s.

| work | CPU for each commit |
| --- | --- |
| the judge's own fibers, which are serial | 21 µs |
| answering its reads, on all three collectors | 16 µs |
| applying verdicts, on all three | 54 µs |
| all else that the collectors' Java threads do | 480 µs |

So 40,000 commits/s would take 0.85 of a core, if ten batches a second had no fixed cost. That is too near for comfort, since the judge shares its loop with other copies, and it is an estimate from a rate 27 times lower.
Two fifths of it are rehearsals. The same run read 9.1 index rows a commit.

## Bugs that the oracle found

| found by | cause |
| --- | --- |
| 4 of the first 40 random histories | An early sweep that was begun again took a horizon beyond the judge. Half of its path was lowered, which left a cycle of supports |
| history 164 | Walks along a chain start from samples of the present index, and so met objects that a later commit had created. A rank above the lens's TID now hides those |
| seed 25 | A sweep's lines reached a part of a set whose unmarking was only half logged. The judge now compares ranks when it checks supports |
| seed 4 | An early sweep hung an orphan from an older one. That one's release queued it before its own mark was due, and it was settled for good. It is now queued again for its mark |
| seed 327 | A deposed judge lost its pieces, and raised the alarm. It now proves with an empty verdict that it still leads |
| seed 20097 | A sweep's new rank was ignored for an object that the judge was unmarking, but its candidate was settled. It is now queued again |
| seed 22954 | A second order to rebuild made the ledger read the build's first verdict as "no earlier commit detached anything", so a pause stopped keeping replaced versions |
| a story | The successor of a dead coordinator took its unfinished set for a prepared one, and walked the group again: 9.5 s more, against a bound of 5 |
| a story | A due proposal took its members from a set that a later use had prepared again |
| a story | A set that overtook had the floor as its horizon. With no later commit the judge never reached that, so its rows were never purged |

## Tests that changed

- A cut that is pasted 3 s later cost under 5 rows, since nothing looked at it for a tenth of the window. It now costs two walks unless the walk outlasts the paste. That is the price of a preview within 2 s.
- A large set no longer leaves its live referents to their release. Each is read three times before the verdict, since the size must be exact.
- A small orphan no longer goes ahead of a long chain of the same commit, whose size is not yet known. 0.2.0 did that only in a database smaller than its limit.
- What a commit creates inside a detached set is that commit's orphan, and no longer adds to the earlier count.
- The gate no longer refuses a set for being larger than the limit, since one set may hold many small commits. Marks decide, and the question's tops are the second guard.
