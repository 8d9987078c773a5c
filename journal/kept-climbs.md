# Many candidates in a set that one use keeps

Stamps have since given way to [ranks](ranks.md).

**Problem.** The [independent check](promise-check.md#the-fifth-runs-after-those-fixes) saw the reclaim lag rise to 458 s on a healthy cluster, and then
made collectors run out of heap with a script. A rebuild had queued 65,000 objects of one detached component of a million. One of its leaves was then
linked and dropped again. Each candidate searched the component until it met that leaf, and was kept, and the next began afresh.

We had tested many candidates in a dead set, where the first search takes them all, and in a live chain, where it leaves stamps. But a stamp meant
"reachable from the root", so a search that ended at a queued or recently used object left nothing. Nor did any search over all referrers, since it does
not know its path. The rebuild was only one way to get the candidates. The simulator could not see it: its graphs have 30 objects, and every answer was right.

The heap went for another reason. A flood that ended early left its other requests in flight, and the next flood began at once. The partitions pace
their answers, so the requests piled up, each holding its flood's bitmaps.

| option | built | why, or why not |
| --- | --- | --- |
| Queue fewer tops after a rebuild | no | Dropped references make the same candidates |
| Repair the hints toward the anchor | no | It cannot be unsafe. But finding the path takes a search for each level, and a chain with perfect hints is still walked by each candidate |
| Queue the anchor again, and leave an ordinary stamp | no | **Our first plan, and wrong.** Let A and B be queued in one cycle, B later. A's turn stops at B. B's turn then meets the stamp that was made for A, and both are settled for good |
| **A stamp that says until when it holds** | `3e920ba` | It names the horizon at which its anchor gets a turn. A sweep with a lower horizon would have stopped at that anchor itself |

After a search over all referrers, the sweep now walks back down from the anchor, within what it visited, and stamps that. If the anchor was merely used, its
`Suspect` record goes to the log first, since whoever relies on the stamp will not meet it. A flood that ends early waits for its replies.

The mutants `stamp_until` and `suspect_before_stamp` take those two rules out. Each leaves an orphan that no candidate leads to, at seed 6.

| the check's script: 1,000,001 objects, 8 cores, `memory-mib` 1024; one trial each | `b71b9e9` | `3e920ba` |
| --- | --- | --- |
| collectors that ran out of heap | 2 of 3 | none |
| candidates settled in the first 10 s, of 65,072 | 1 | all, for 375,000 rows with the 66,000 lone orphans |
| reclaim lag 80 s after they fell due | 78 s, and rising | 0 |

`ShapeCostTest` has the shape with three kinds of use, and a chain whose top is in use. On the old code, 520 to 1,483 of their 20,000 candidates were settled inside the window.

**That was half a fix.** A model that had not written it tried other shapes. The way down took a round trip for each level, so we had cut it short, and argued that on a
chain the next candidate would soon meet a stamp. That fails if the candidates hang under the chain's far end. Now each partition gets its share of what was visited, and
follows its own edges within that (`15ea7dc`). The same commit keeps a stamp longer when it is used, and tells the sweep's own copy of the anchor's; those two were not timed apart.

| one trial each, `memory-mib` 1024; the first column's on a busy machine | `3e920ba` | `15ea7dc` |
| --- | --- | --- |
| 5,000 items under the head of a doubly linked chain of 90,000, whose tail is in use | 66M rows; a lag of 75 s, and rising | 0.8M rows; no lag |
| the same, with the tail linked from a live object | 47M rows; at least 45 s | 0.7M rows; no lag |
| 40 interleaved stars of 24,000, every object queued, one of each star in use | 21M rows; 94% settled after 60 s | 11M rows; all within 40 s |

The stars still cost 12 rows for each candidate, and a bystander waits behind them. See [below](#random-shapes).

**The price.** A search over all referrers that ends alive reads its rows twice: `aFolderThatLostItsHintIsSearchedOnlyOnce` went from 20,131 rows to 40,236.
`bench scattered-chain` reclaimed in 10.8 and 11.3 s before, and in 14.5 and 12.7 s after. That was noise: run alternately on a busy machine, `b71b9e9` took 13.9, 12.2 and 12.0 s,
and `174270f` 11.6, 13.6 and 10.1 s.

## Random shapes

Both faults were in shapes that we had not thought of, so `RandomShapeCostTest` draws them: 1 to 50 trees of 20,000 objects in all, with or without parent pointers, extra links
and interleaved ids, of which some or all are queued, and some or all are kept by one object. With the stamps of kept climbs taken out, 8 of its 12 forests fail, at up to 965 rows an object.

Of 200 forests, 189 took under 10 rows an object. The worst took 37, and the five worst all had 50 interleaved trees with every object queued. **We took that as proof** that a copy's 16 large stamps
were too few, and let it keep 256 (`3f975aa`).

| 50 interleaved trees, every object queued: rows an object | 16 stamps | 256 |
| --- | --- | --- |
| 20,000 objects; the four shapes of seeds 89, 4, 44 and 27 | 36.9, 34.9, 19.7, 10.5 | 37.1, 34.9, 19.4, 10.0 |
| 80,000 objects; the same | 12.8, 8.5, 13.4, 5.5 | 13.1, 8.5, 12.1, 5.1 |
| the 40 stars above on a real cluster, side by side on a crowded machine, one trial: rows read and candidates kept after 50 s | 16.6M; 545,000 | 16.9M; 916,000 |

Only the one noisy trial favours 256, and each stamp costs a look-up for every row that a search reads, so we went back to 16 (`7061f04`). The cost of an object falls as the trees grow, so it is not
each candidate searching its tree. By the code, it is the quick sweeps: they run ahead of the thorough ones that leave the stamps, and each may read about ten rows a candidate before it gives up or splits. We did not confirm that.
