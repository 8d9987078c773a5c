# A preview that hides nothing

**Problem.** The index left out every member of a closed early set, because "the gateway lists it". The gateway listed only sets with one top that
it could explain. What neither listed was lost, under `complete: true`, and `grace` trusted that.

**Rule.** Every orphan is counted in some row, or the preview is incomplete. One class, `Previewer`, now decides both.

| option | verdict |
| --- | --- |
| List every set at the gateway, with "not known" for its parent | Rejected by reasoning. One row for several tops is the bug in which a relink of that row loses the rest, and a set that was linked again would still hide a new detach inside it |
| The gateway names the sets that it will list, and the index hides only those | Rejected for the same second reason |
| Ignore the sets and always walk | Exact, but a subtree of 50 million would only ever be "over 500,000" |
| Hide no candidate. Use a set's count in place of the walk down, if all its candidates hang from one unused top | Built |

**A wrong guess.** The count was first used for every such set, as the cheaper way. The simulator's new check failed 6 seeds of 400, in both directions: a count ages as members are spared,
another top's walk counts some members again, and a sweep leaves shared objects to their release. The count now stands in only for a set that is larger than the walk may be.

**A second wrong guess.** "Every orphan can be reached from a candidate" is only half of the invariant: the other half is an unreleased reference. Reading the queue of dead rows still failed 4 seeds of 800,
because an `Execute` only flags its set, and the rows join that queue a tick or more later. With the flagged sets too, 1,500 seeds were clean.

**Tops.** Counting the newest detach first gives shared objects to the commit that really orphaned them, but works only inside one batch of 512 candidates. So the walk down also stops at any
candidate that was cut off no earlier than its top, and gives that a row of its own unless its former parent is in the same subtree. That needs no walk up, which with parent pointers would read the whole component for each top.

**Cost.** A preview asks each partition twice, and the ledger for the status. A closed set of up to 500,000 objects is walked, where it used to be listed at once. Not timed.

A preview takes no snapshot, so it [reads the queues again](bugs/preview-miscounted-moves.md) for what has moved or been released meanwhile.
