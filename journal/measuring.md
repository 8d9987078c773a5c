# Measuring without flattering

The figure that matters is time to space, under load, on graphs too large to hold. Each part of that has an easy way to
measure that gives a better number than the truth. This entry records which way was taken, and what it still leaves out.

## Space under load

| option | outcome |
| --- | --- |
| `du` before and after | Drowned. At 4,000 commits/s on 2M objects, the total moved between 3,324 and 3,469 MB within 30 s, while a 2% cohort is about 52 MB over three copies |
| The stores' own count of punched bytes | Not built. It would be the collector marking its own work, and it misses the ledger's log and whatever the rewriter moves |
| Marked bodies, found in the files | Chosen. It needs no knowledge of any file format |

A cohort's bodies open with a mark and their length. One pass over the stores' files finds every copy. A page counts as
back when it reads as a hole or its file is gone. That alone would flatter: a rewriter that copies a body and deletes the
old segment looks like freed space. So a second pass, over every node's folder, must agree before the time is accepted.
It reads all of the data once while the load runs, which costs the measured latency something.

**A page that is used again** (`60da919`). Since [region maps](region-maps.md) a store fills punched pages again. One that was a
hole only between two looks, half a second apart, still counted as the cohort's, which gave 52 s where the next run gave 19 s.
A page now also counts as back when its first and its last eight bytes have both changed. That change to the measure improved
our figure, so it was reviewed apart from its author, by another model. It is as strict as before: a store writes only to pages
that it has already punched, it punches whole pages, and the second pass finds a cohort body that moved in. The figure was
always gross. It does not subtract the pages that moved neighbours take; `du` over a long run shows the net.

The demo has few writes and large bodies, so it uses plain `du`. A cluster on other machines offers no files to search,
so a burst there is followed by the stores' disk use, and that figure has a name of its own.

## Latency

The first run on a busy machine showed why latency counts from when a commit was due: the commit call alone had a p99 of
369 ms, while commits were 2,910 ms late at p99. A closed loop would have reported the first. The headline figure also
includes the read before each commit; the call alone is printed beside it.

Editors take turns from one schedule, and not each from its own, so that one slow call delays no later commit while
another editor is free.

## Differences near the noise

Case 4 allows a hub 10% of a p99 that is under 20 ms. `hub` therefore ends by repeating its first phase. At `6883484`:

| p99 in ms, 40 s each | without | hub | folder | without, again |
| --- | --- | --- | --- | --- |
| first run | 18.8 | 20.0 | 26.0 | 19.7 |
| second run | 13.5 | 15.1 | 15.0 | 15.5 |
| third, on the code of `cbfb801` | 9.7 | 11.7 | 11.6 | 13.5 |

In the second and third runs the drift alone is over the target, so phases in a row could not settle it. We had reported the folder as missed.

The loads now take turns (`27f60ba`), with the plain load entered twice as a control. Each cell is the p99 against the first plain load's: over all turns, and then in the median round.

| turns for each load | machine | hub | folder | control |
| --- | --- | --- | --- | --- |
| 12 of 5 s, with a 3 s window | builds on six cores | 1.12, 1.10 | 1.09, 1.07 | 1.14, 1.04 |
| the same | the host withheld 0.6 cores | 1.00, 0.93 | **1.39, 1.27** | 1.11, 1.04 |
| 40 of 2 s, with a 1 s window (`4b6762c`) | the host withheld 0.3 cores | 0.65, 0.96 | 0.63, 1.00 | 0.58, 0.96 |
| the same | it withheld 0.9; builds on eight cores for a part | 1.05, 0.97 | 1.08, 1.02 | 1.01, 0.97 |
| the same, at `b71b9e9` | quiet | 1.03, 1.01 | **1.20**, 1.01 | 1.09, 1.01 |
| the same, printing each turn | quiet | 0.91, 1.00 | 1.06, 1.01 | 0.76, 0.99 |

**A wrong suspicion.** After the second row the folder looked guilty again. But a commit's path cannot tell it from the hub: both are objects with at most eight references, and only the
index knows their referrers. Twelve turns were too few, as the control shows, so we made forty. That change came after a bad figure, and every run is listed here or in the manual.

Even with forty, the p99 over all turns is ruled by a few stalls, which fall on one load or another by chance: in the third row they fell on the first plain load, and flatter all the others.
The median round is steady, though it would hide a stall that a hub caused less often than every other turn; the pooled figure is kept for that. Index rows read and CPU, which are far less noisy, differ by at most 3%.

**Where the limit is.** The last run printed all 160 turns. Their median p99 was 10.4 ms, and 17 were over 20 ms: 5 of the plain load, 3 of the hub, 5 of the folder and 4 of the control.
Twelve of those came at intervals of about 32 s or twice that, whatever load had the turn. Averaged over a turn the disk looked innocent. Sampled four times a second, it was not: at ten of the twelve,
flushes took 0.25 to 1.3 ms instead of 0.1, and up to two thirds fewer were made, mostly with no more bytes written. We suppose that the host writes back the virtual disk then; that was not tested.
A load's pooled p99 depends on whether three such stalls fall on it or five, so on this disk it cannot resolve 10%, as the control's 0.58 to 1.14 shows.

What was done for hubs is in [index-pages.md](index-pages.md) and [read-path.md](read-path.md).

## An exact model under concurrency

Real editors would conflict on popular folders and retry. Then a read could only be checked loosely, after the fact. Here
an editor claims a folder inside the generator, and draws again if it is taken. Every read has one right answer, and any
`CONFLICT` is a fault. The price is that the benchmark measures no conflicts, and flattens the top of the Zipf curve.

Two requirements pull against each other: a tenth of the commits detach runs of 10 to 50 ids, creation matches that, and
a commit has about 3 writes. With run lengths uniform, creation alone would be 3 writes a commit. Lengths are therefore
skewed to a mean of 17, which measures 3.25 writes and 1.6 KB a commit. Shorter runs are the harder case for punching.

## Graphs that are not held

Loading bottom-up leaves finished subtrees unreachable until their parent exists, so a short window reclaims them during
the load. The generator makes a trunk first and hangs each branch on it in the commit that creates the branch. Branches
then load in parallel, and nothing is ever a candidate.

Run lengths come in pairs that add up to 60, so an object's id follows from its number in constant time, and the check
recomputes each object as it reads it.

"All reclaimed" is timed on three objects from each branch together with the cluster's count, because reading 50M ids
takes about as long as reclaiming them. The final check then reads them all, but without a clock.

## What the shapes found

They were written to catch a sweep that wanders, and on the first untuned build two did. A dead B-tree with sibling chains
cost 66.6 index rows for each object, against 2.0 to 2.7 for the other shapes. In a live chain of 30,000 that changes
partition at every link, 4,612 candidates read the chain 15 times over, and waited up to 44 s.
