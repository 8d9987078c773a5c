# A lost partition is built alone

**The problem.** When every copy of one index partition was lost, all partitions were built again, and nothing was reclaimed meanwhile. At 14 billion objects that is hours.
[An earlier entry](audits-that-go-on.md#what-is-left) gave the reason: a partition's ranks are part of one order with all the others, and only the lost rows held them.

**The limit.** The references into a partition lie anywhere, so something must read every object once. That is about 0.1 µs each, against 2 for a whole build.

## Ranks

None of the rejected options was built.

| option | why not |
| --- | --- |
| Give the new rows the rank of a build, and leave the others | An object whose only path leads through a newer one would rank below it. Its pointer back would then prove that newer one alive |
| Give each new row the least rank that its referrers allow | It is exact. But it needs the rank of every referrer, and a search for shortest paths over 14 million objects in one heap |
| Rewrite all rows with one rank | That is the writing of a whole build |
| **All partitions forget their ranks, and touch no row** | Built, as `RankEra` |

Stored ranks from before the marker read as the rank that a build gives. Later ones are stored lower by a constant, so the two never mix. Supports stay, since the forgotten order is one in which they are all true.
The new rows get only the supports that hold in every order: a sole referrer, which no judged commit in the window has changed.

Objects that are not yet judged keep their ranks of birth, because the judge reads their age from those. Forgetting them too was the first plan. But the judge may raise an object that is linked again, and it would have passed its own unjudged child.

Searches and sweeps hold ranks in memory. Finding each of those would have been many special cases, so every copy is opened again before the marker.

## The rest of a partition

| what | where it comes from |
| --- | --- |
| Rows and last uses | The stores, and the replay of the window, as in any build. So no window starts again |
| Marks | A mark over the stores, as of the last judged commit, tells which objects. [The ledger's history](marks-in-the-ledger.md) tells by which commit |
| Tops and former parents | The replayed commits. For older ones, the history |
| The queue | Every marked object is queued |
| Dead objects' references that were not yet released | The other partitions look through their referrers (`LostReleases`) |

Nothing is guessed. The whole index is built, as before, in each of these cases:

- Over a quarter of the partitions are lost, the index is known to be wrong, or the upgrade is not finalized.
- A commit has left its window unjudged. The stores then lack the graph that the marks describe. Dead machines count as lost after five minutes, so the window must be longer than that.
- The judge has logged ranks for a commit that it has not finished.
- An unjudged commit created unlinked objects in the lost partition that do not form trees. Their ranks depended on the order of its writes, which the stores do not keep.
- The stores, the judge's count of reachable objects and the history disagree, or the attempt fails in any other way.

## Measured

A tree of 8M objects with parent pointers and scattered ids, in 32 partitions, on three stores and three collectors that share four cores of a machine with a load average of about 100. No commits ran. Whole and partial builds alternated.

| | seconds | stores' CPU | collectors' CPU |
| --- | --- | --- | --- |
| All partitions, two runs | 25, 25 | 34, 29 | 60, 55 |
| One partition, with an audit of every copy; one earlier run in new processes | 21 | 36 | 32 |
| One partition, two runs | 13, 11 | 21, 17 | 22, 19 |

**That is half the time, and twenty times the limit or more.** The stores are read to send, to mark and to compare, and the other partitions once for their dead referrers. So the cost still grows with the graph, and reclaiming stops meanwhile. It has not run on several machines.

The mark is about half of the stores' work. It is there only because the history does not follow what is linked again. Asking the other partitions about the referrers of the listed orphans would replace it by one more scan.

Once, under `bench editorial` at 200 commits a second, all collectors were killed, one partition's folders were deleted, and the ledger was restarted. That partition alone was built, in 31 s on cores that the simulator shared. The benchmark's check passed, and a later audit was clean.

## Can the tests fail?

Six checks were removed by hand, one at a time: forgetting the ranks, forgetting judged supports, the lost releases, the order of writes, the tops, and queueing the marked. `PartialBuildStoriesTest` failed each time.

## What went wrong

- New rows counted as used at the floor, which on an idle database lies after the last judged commit. Their orphans then waited for a verdict that never came. The base is now the earlier of the two.
- Tops came only from the history at first, which keeps few dropped references. `explain` lost former parents that a whole build keeps.
- The seeds have at most four partitions, and their orders came on top of each other. So 60 seeds with many rebuilds finished no partial one. One seed in eight now orders them apart, and 80 of those finished 53.
- The oracle first queued a partial build's candidates by the order of ids, but kept the ranks of the true order. Seed 1940 failed on that, in an attempt that the owner rightly gave up. It now demands the candidates of the true order.

## An operator's rebuild still stops reclaiming

The era suggests a way: reset all ranks at the marker, build one copy of each partition, and let it follow the old judge's verdicts. It was worked through on paper, and not built.

- The new copies could have no flood, since its supports would be of another order than the old judge's. So the order would make a sound index slower, unless it copied the old supports.
- Releases and cursors in the log name batches and lists that only the old copies have.
- With its marks, ranks and supports all from the old index, a new copy differs from the old only where an audit would have found a fault.

## Two other trials

**Reading a variable-length number as one word** was meant to save mispredicted branches. Decoding is a fifth to a third of the samples of a build.
On random lengths it took 8.8 ns where the loop took 11 to 16, and on short rows it gained nothing. With a shortcut for one byte it was no faster at all. It was dropped, since every commit uses the same code.

**Many partitions.** We guessed that a fleet's build is slow because every store partition calls every index copy. With 256 partitions and 4M objects, the calls were about as small as on 64 machines. But the stores' lanes took only 11 s of 138 s of CPU, and all sockets 6.
Most of the extra time was outside Java, probably in opening and closing each copy's tables. So calls were not batched by node.
