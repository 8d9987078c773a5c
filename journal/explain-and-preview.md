# Explaining without slowing the collector

**Problem.** `explain` must answer within a second, also for an object that is gone. `preview` must work while paused. Neither may add
reads to a purge, or more than a few bytes an object to the index.

## Its own walk

Reusing the sweep's search was rejected on reading it. That search stops at any recent use, keeps bitmaps and no path, ends when reclaiming
is paused, and leaves claims that make real sweeps wait. `Ascent` only reads: it follows hints, and tries four times as many other referrers
each time that they disappoint. It gives up at 0.7 s and says `UNDECIDED`, with the newest dropped reference that it met.

Rows are read at different moments, so a move can hide a path. `DETACHED` is said only if no row was used after the walk began.

## Which commit detached it

Only the top of a subtree has that TID, and one sweep serves the candidates of many commits.

| option | cost, by reasoning |
| --- | --- |
| Keep the sweep's horizon | Nothing, but it is a bound and names no commit |
| Carry a TID for each member through the search and the log | Breaks the bitmaps that large sweeps depend on |
| Keep dead rows for a while | As large as the index; space comes back late |
| As rows are purged, note each run of ids with the referrer that it hung from | 8 to 16 bytes a run, from rows that the purge reads anyway |

The last was built, in three rings of 512 KiB a partition that are written in order and searched whole. Tops have their own ring: they are
purged first, so a large subtree would push out the one entry that an operator most wants. If the way up is broken, the answer is "unknown".
The newest loss found so far could be an old move.

## Measured

The default cluster on a machine at a load of 130 to 550, with 4M objects: a 3M tree whose leaves all refer to one hub, and a 1M tree with
parent pointers. Four runs, three calls each, timed at the client. It was not run at 50M; the cost follows an object's depth.

| question | time | answer |
| --- | --- | --- |
| a living leaf, the hub, a detached leaf of the plain tree | 17–368 ms | the path |
| the hub once all its referrers are detached; a detached leaf with parent pointers | 718–889 ms | `UNDECIDED`, naming the right top and commit |
| a reclaimed leaf or top, of either tree (one run) | 26–105 ms | the right commit |
| preview of the 3M tree and its hub | 10–16 s | all 3,030,302 objects |
| preview of the 1M tree with parent pointers | 3–6 s | "over 498,391" |

**What failed.** The first preview did not remember a walk that gave up, so it would have walked the hub's referrers again for each batch of
8,192 leaves. A doubtful object is now put off until the rest of the subtree is counted, when its referrers need no reading.

**Limit.** With parent pointers, ruling out a path means reading the whole component. `Ascent` holds a map entry for each object and stops at
500,000. Counting 50M of them would take the sweep's flood of bitmaps, made able to run while paused.

**Why `UNDECIDED` stays.** We looked for a sound `DETACHED` within a second inside a 50M component, and found none. Any row that has not been read may be the
one that the root refers to, and hints say nothing about that. Reading them all is the sweep's own search, about 10 s on 32 cores. A count of the references into
each component would answer at once, but one dropped edge can split a component, so every commit might pay for that search. Remembering a flood's result helps only
the second question, and needs every member watched for uses. So the answer names the commit that cut the usual path, and when the object is due if that was the only
one. That time is sound as the earliest: nothing goes while an object above it was used inside the window.

## Naming the cut

The first version took the ancestor with the newest queue entry for the top. A `Suspect` record makes such an entry too, so one leaf that was saved after the detach
became "the top" a window later, and relinking it turned the tree upside down. The command also advised on the first of the last 1,000 steps, and nothing
knew the former parent.

| option | verdict, by reasoning |
| --- | --- |
| Keep the parent in the queue entry | That entry is settled at the first window, just when the question gets hard |
| Ask the stores for the old versions of the commit's writes | They last one window, and a pause does not extend it |
| Keep the last dropped reference in the row | Chosen. Only rows that have lost one pay. It follows the row's other fields, so old rows need no migration |

The cut is the newest drop among the ancestors whose holder is not an ancestor too. That alone can name an old, harmless move, when the true cut was overwritten by
a later drop or went with a reclaimed referrer. So a row also keeps the TID through which it may have forgotten something, and a cut that is older than any such TID is "not
known". Clearing the drop at each `Release` would be simpler, but a page that was deleted before the detach releases its parent pointer after it.

Advice needs one more walk, to show that the root reaches the former parent. The oracle checks that each cut which is advised on really happened, and that undoing it reaches the object.

A preview looked at 50,000 candidates by default, and called what it found the largest. It now looks at the most that it may, 500,000, and says when larger ones may be missing.
