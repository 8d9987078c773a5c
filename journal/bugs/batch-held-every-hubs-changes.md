# A batch held every change of every hub

**Found by** an independent tester (a model), before the release, on real processes. 1,500 assets lay in 64 partitions, and each of 3,000 unjudged commits linked them all.
In one of four runs the collector, which had 768 MiB, died in its first batch. Its output was not kept, so a full heap is inferred. In the others the calls timed out first, until the batch was short enough.

**Cause.** A row comes with all its changes in the batch. [An epoch](../epochs-and-entries.md) bounds those only in one partition, and the judge weighed a round only after it had arrived.
So dropping one page fetched 4.5 million changes, of hubs that did not even lose their support.

**Fix.** The partitions that a round asks share the room that the batch has left, of 200,000 changed references. Those that needed more are asked once again, and share what the others did not use.
A row that still does not fit comes without its changes, as a very busy one always did. That is enough for a hub that keeps its support. Otherwise its commit is judged by itself, and the next batch is shorter.

| option | why not |
| --- | --- |
| End each partition's listing after so many references | It would count the many changes that the judge never fetches, and so shorten ordinary batches |
| A smaller epoch where there are many partitions | The same |
| Equal shares, with no second call | With 256 partitions, a lone hub would get 780 changes where it had 4,096 |

**Test.** In `BacklogBoundsTest` the largest reply grew from 42 KB to 167 KB with a backlog four times as long. It now stays level, whether or not the hubs lose their support.

On real processes the same backlog was judged after one attempt that timed out, where two had before. With hubs that lose their support at each of its ten deletions, none timed out, and at least seven commits were judged by themselves.
