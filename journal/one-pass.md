# One pass judges an epoch

**The problem.** The judge took small commits one after another. Each was first rehearsed alone, to fetch its rows in shared round trips.
Where commits depend on each other, the rehearsals [fetched the wrong rows](bugs/tangle-outruns-the-judge.md), and a second patch rehearsed them again from guesses. The mechanism lacked a fact: when each object was unreachable.

**The limit.** A pass must read each row that a commit cut off, and its referents, once. It needs one round for each level of the deepest of its searches, however many commits it has.

## What we built

`Pass` holds a set of TIDs for each object. `Doubt` finds when it may have been unreachable, and `Rescue` clears what a reachable referrer disproves. Each gap that is left counts for the commit at which it begins.
Tasks are callbacks that wait for rows, so there is no fiber for each commit. Ranks are given once, for the graph at the pass's end.

What holds at a TID never depends on later ones. So `Budget` can move the end back at any moment and keep all earlier work, which covers three cases that had mechanisms of their own:

- A commit overruns its share. The pass ends before it, and `LargeCommit` takes it.
- All commits overrun together. The pass gives up the later half.
- A hub has more changes than a reply may hold. The pass ends where they do.

| option | built | verdict |
| --- | --- | --- |
| Rehearsals and guesses (`d146f09f` has them) | earlier | Four times the rounds in a tangle |
| Judge only the net effect of an epoch | modelled | It loses orphans of a cut and paste without asking |
| Spread the pass over all collectors | modelled | It waits for its slowest worker |
| Try a hub's newest referrers first | no | Each covers few TIDs, so thousands would be climbed from. Only what an object was moved to comes first |
| Search for a seat for a folder that is linked again, to keep its ranks | no | All that is revived needs a line anyway |
| Rank what the pass leaves detached, as of its last reachable TID | no | Paths of different TIDs would have to agree. See below |

## The old judge against the new

Both judged the same six histories of `RandomTangle` in the simulator, of 6,000 commits each on about 2,000 objects. Every size, every mark and every top was the same. The oracle checks sizes and marks in all other tests.

| for the last 2,000 commits of each | batches | the pass |
| --- | --- | --- |
| rounds | 36 to 59 | 10 to 16 |
| index rows read | 2,467 to 2,601 | 1,825 to 2,040 |

The larger tangle of `BacklogCostTest`, which took 257 rounds and was expected to fail, is now within its bound of 100.

## Rounds

A round makes one call to each node, which passes the questions on to its own copies. That costs a second encoding on those nodes, and was not timed by itself.

A run on 64 machines, still with batches, showed what one busy partition does. It held the load's shared assets, and all three copies were seconds behind the log. The judge then ran at a tenth of the commit rate on a machine that was 30% idle.
We found four causes in the code. The cures were tested in the simulator, and not yet on many machines.

| cause | now |
| --- | --- |
| A call that passed 2 s failed, and the batch began again with half a second of commits | The first answer of any copy counts, for 10 s. Others are asked meanwhile |
| A listing ended after 4,096 pages, and that partition has one for each commit. Each batch waits until it has applied the verdict before, so one second of commits took several | 32,768 pages, and a pass aims at twice the rows |
| Each hub that a deleted document showed came with all its changes | It comes with its rank and support, unless the pass asks for more |
| With 256 partitions a copy held 128 KiB of changes unasked, and wrote entries for the rest: 13 to 23% of the busiest collector | A busy copy borrows a whole epoch from the node's spare memory, in which all epochs now count |

In the same run a detach of 50 million objects had a second flood of 81 s, down from the set, which found nothing. The judge checks those referents' supports afterwards anyway, so it now skips the flood if a sample of them is alive.

## What failed

- **A leak, before it was released.** The old judge ranked an object whenever it was linked again, even if the next commit cut it off. The pass ranks only what is reachable at its end.
  A sweep was lowering a path in the trash when a verdict gave that path newer marks. Its later lines were ignored, and its candidate was left with no support and in no queue. `JudgeHistoriesTest` found it in its eleventh history.
  A line that comes after a newer mark now queues its object.
- For the same reason a pass ends where a pin does. A pinned object is in no queue, so it must get a real support before it can be orphaned.
- The root's row counted toward the budget. With the smallest budget every pass was then full, and the span shrank to one TID for ever.
- Reading a wide row's referents in growing pages made twelve large detaches in a row read 130,000 rows, where the bound is 35,000. The first page now shows that a commit is large.
- Reading ahead along chains first had one allowance for the pass. Commits that were cut off kept their part, and the others went a link a round.

## What is left

- Hard commits are still judged in turn, and each costs several records. A cut and its paste cost a walk each.
- A queue with scattered ids still takes a round for each pop.
- A history like git's is still [sifted by one collector](bugs/slow-shapes.md#still-open).
- The collector is no smaller: the pass has about as many lines as what it replaced.
