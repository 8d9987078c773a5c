# Under a steady load the lag grew, though the orphans went

- **Found by** the run without a limit for [the count's slowness](count-slowed-everyday-sweeps.md), on real processes.
- **How it showed.** At 3,200 commits a second on saturated cores, about 3,000 objects went in a second, but `reclaimLagMs` grew by a second each second from 200 s on. It was 219 s at 436 s.
  In a logged run the lag was 60 s while the queue was 2 s long.
- **Cause.** All that a set releases counts from its oldest top. A new job's search met an old orphan above one of its candidates, and thousands of new orphans took that time. An old job's search also took the newer garbage around it.
  Their survivors were then old too, and enough of them were dead to do the same again. The lag was too high, never too low.
- **First fix, since deleted.** A quick sweep left out what fell due over 15 s, and over a third of the age, before or after its middle top, and all that hangs from that (`Tops`). Its own candidates among those got another job.

| option | built | result |
| --- | --- | --- |
| Leave out only tops of another age | yes | New sets got their own time, but old ones still took in newer garbage from below. The lag was 302 s at 475 s |
| Give an old job an old horizon | no | A candidate above that horizon is kept for a turn that it may have had already |
| A due TID for each released reference | no | Only the search knows the tops, and floods hold no edges |

That helped only in part. Under a limit and at 3,900 commits a second, the lag was 52 s at 244 s and 193 s at 466 s, while the queue was about 3 s long.

## With marks

A row could not say when its object had been cut off, so it took the date of whatever released it. A [mark](../../docs/design.md#one-orphan-from-commit-to-freed-page) says so. An old date now passes only to orphans that are as old, and those run out.
So `Tops` went, and with it the splitting of jobs and of releases by age.

**The wrong guess** was that this would be all. The oracle had only a lower bound. We gave it the true lag, and wrote stories that compare the status with that four times a second. Seven of eight failed with marks:

| story | shown | true |
| --- | --- | --- |
| After a pause, old orphans go and a newer set awaits approval | 52 s | 12 s |
| Under a pause, one orphan is linked again and another is written | 32 s | 2 s |
| Under a pause, documents are only moved | growing | none |
| A steady, tangled load on slow collectors | 33 s | 16 s |

**Cause.** The lag was the date of the first list that the cursor had not passed. A list holds live candidates too, and one job that waited held the cursor before all lists that were taken with it.
By reading, a survivor's date also left out a mark that is kept in a bitmap.

**Fix.** `OldestCandidate` reads the rows of late lists, oldest first, until one candidate is marked, unsupported and not reclaimed.

| option | built | result |
| --- | --- | --- |
| Read only the lists in front of that candidate | yes | 34 s shown for 30 s. A list that a release queues is behind newer ones, and its candidates may have gone with another sweep |
| Drop live candidates as they fall due | no | Every copy would read each row while it applies the log, and later links and uses would be missed |
| Date each job, not each list | no | Under a pause no job runs |
| Bound the lag by the oldest mark in the cluster | no | It needs a field in the heartbeat, and one detached set in use would void it |

- **What it costs.** Nothing while the queue is under a second late. After that, the leading copy reads one paced row for each late candidate at most, and more if it must read a list again. It was not timed.
- **Left.** The saturated run on real processes has not been repeated.
- **Tests.** `ReclaimLagStoriesTest`, and `CascadeTest.theLagOfWhatAReleaseQueuesRunsFromTheWindowsEnd`. Random seeds keep only the lower bound, since under faults work that is not known to be done must count.

## Later uses above a candidate

A write to a leaf with parent pointers keeps its whole detached tree for another window. The top's row does not show that. A sweep finds the use, but under a pause or a question none searches.
So the tree counted from its own window, while its true lag was 1.6 s. `preview` had the same fault, since it read only the top's row. `explain` already walked up.

**Fix.** `TrashWalk` reads the marked objects above an orphan, and takes their latest due TID. `OldestCandidate` uses it for the oldest candidate that no sweep may search from, and `preview` for each top that has a referrer.

It cannot make the lag too low. A commit that adds or drops a reference uses its target, so whatever reaches an object, or did at its own last use, is due no later than that object.
Rows are read at different moments, though, so a path may be cut just before the object above it is written. A use during the walk therefore counts as one at its start.

| option | built | result |
| --- | --- | --- |
| Let a sweep search under a pause, and never condemn | no | It stops only at uses inside the window, and a pause outlasts those. Under a question every member is an anchor. It would also write ranks to the log |
| Keep a last use for each mark | no | Too low: in a plain tree a leaf keeps nothing. It also misses a holder that another commit detached |
| Use `explain`'s walk | no | It keeps its path, so it stops at 500,000 objects. The default limit asks about larger sets |
| A walk that only reads, and holds bitmaps | yes | The stories pass |

- **What it costs.** Nothing for a top with no referrer. Otherwise one paced reading of what is above it, and then one small request a second to each partition that the walk came to.
  Any use of an orphan there has it made again, after a rest four times as long. A second walk, down from the use, spares the list's other candidates a walk each. None of this was timed.
- **Left.** The lag is too high until the walk ends, and each partition with a candidate in one set walks that set. `preview` and `explain` must answer quickly, so in a very large set they may miss the use.
- **Tests.** Four cases in `ReclaimLagStoriesTest`, and `ExplainTest.aSaveOfALeafWithAParentPointerPutsOffTheDueTimeOfItsTree`, failed first.

### The lag during the walk

Under a pause the status shows 12.6 s for a true lag of none, until the walk ends. A set that awaits approval [no longer counts at all](shared-subtree-of-two-questions.md).

No fix was built. Whether a written leaf keeps the top depends on every reference between them, so no node can know it before it has read those. Until then the lag must be a bound, and it is the upper one. `ReclaimLagStoriesTest.soDoesOneThatTakesLongToWalkOnceItIsWalked` checks both sides.
That is no proof, since a node could have read them beforehand. So it is a known issue, and `andWhileItIsWalked` is expected to fail.

| option | verdict |
| --- | --- |
| Assume that the use keeps the set until the walk says otherwise | The lag is then too low for a plain tree, and steady uses could hide it for good |
| Walk in advance, and keep the bitmap of all that is above the oldest candidate | A use could then be looked up. But partitions would have to report each use of an orphan, and any dropped reference would void the bitmap. A use before the first walk has ended would still have to wait |
