# More orphans than heap

**Problem.** Users of other collectors have met a set of garbage that was too large to collect. Ours holds bitmaps and no
rows, so we expected a test with small heaps to pass at once. `SmallHeapTest` imports one component of 2.2M objects with
176 MB of bodies, and reclaims it in one Execute, on real processes with 80 MiB of heap each.

It failed six times before it passed, and never in the sweep: each time the store ran out of heap during the import.

| guess | what we did | result |
| --- | --- | --- |
| Unsaved rows (192 MiB), the row cache (96 MiB) and each feed's tail (128 MiB) have fixed bounds. A node may be given as little as 166 MiB of heap | Below 1 GiB of heap they shrink in proportion | A real fault, found by reading; not this one |
| An importer keeps 192 MiB in flight, and a store holds each request until it is saved | A node refuses requests over 256 KiB while a sixteenth of its heap is in unanswered ones. Callers already retry | Likewise |
| ZGC's pages, then G1's large arrays, waste too much of so small a heap | The serial collector, and 80 MiB for 64 | It still ran out |
| None: we took a heap dump | 63 of 72 MB of arrays were half-received messages | That was it |

Large messages took turns on a connection, piece by piece, so that a huge one cannot hold up the rest. But then all of them
are begun at once, the receiver sets aside memory for each, and no bound on requests sees them until they are whole. Now
the four oldest take turns. The dump should have come first: it took a minute.

**Not shown.** The ids alone are 18 MB as `long`s, so the test proves that no node holds the rows or bodies of the set, and
not that none holds an array of its ids. A set with more than 80 MiB of ids takes too long for a test. The ledger's queue
(192 MiB) and the gateway's budget do not shrink with the heap.

The same scaling lets the simulator run with buffers of a few bytes, so that saves, back-pressure and reads of the log from
disk happen all the time.
