# A pointer that jumped about a ring ran every collector out of heap

**Found by** an independent tester (a model). A playlist was a ring of 50,000 objects, held only by one that pointed at the current entry. After 3,000 jumps of that pointer all three collectors
died, and again after a restart. Nothing was reclaimed any more.

**Cause.** The judge rehearses a batch's commits side by side. The only bound on a batch was the weight of its rows, which the rehearsals share. Each also keeps its own trail, of up to 16,384 steps,
and 3,000 of those did not fit. The commits stayed unjudged, so the next judge met the same batch.

Reading the code showed more of the kind:

- The `Overtaker` also searched all due commits side by side, and had no bound even on its rows.
- The rows' bound was looked at only between commits, and all rehearsals begin their first commit together. Pages of wide rows were not bounded either.
- An agenda listed an object again for a later commit each time that an earlier one marked it, which is quadratic for an object that is linked and unlinked often.
- The real pass gave way only every 64 commits, however long their climbs were.

**Fix.** Searches that run side by side pay `SearchMemory` before each look, row and page. A rehearsal that cannot pay ends, since the real pass needs none. The overtaker searches such commits again, eight
at a time, and ends its round early once those have cost enough. Agendas hold sets, and the real pass also gives way by its looks. No format changed, so a cluster in that crash loop needs only the new program.

| option | verdict |
| --- | --- |
| Rehearse a fixed few commits at a time | Not built. Ordinary batches would lose the shared round trips that rehearsals exist for |
| Give memory back when a search ends, and let the others wait | Not built. It bounds memory and not time: once the ring's rows are there, 3,000 climbs run without waiting, and hold the loop |
| One pool, first come first served | Not built. The ring's climbs would starve the small commits beside them, so half of the pool is divided evenly |
| Leave to the judge what the overtaker could not pay for | Not built. A small orphan would then wait for every jump |

**A wrong first try.** The overtaker at first searched all of its dear commits in one round. The collectors lived, but the orphan was still there after 117 s. We read in the code that a round's reads fail once the judge
passes the commit where it began, and the judge passed about one a second. With short rounds that keep what they have found, the tester's orphan went 4 s after its window, in one run.

**Test.** `RingPointerTest`, on real processes with the least memory. Its collector dies without the fix. The simulator cannot see this, since its nodes share one heap.

## Still open: each jump walks the ring

A jump drops the support of the whole ring, so the judge climbs from the old entry to the new one, and gives that half of the ring new ranks. A large ring that jumps many times a second therefore
outruns the judge. Small orphans overtake it and go, but a large detach, or any under a limit that is a share, waits for the backlog, and the trash shows none of them meanwhile.
`BacklogCostTest.aPointerThatJumpedAboutALargeRingCostsAFewWalksOfIt` is expected to fail. No fix has been built. Two were considered:

- Pin the old entry until a much later commit at which the root reaches it, as for a move. That takes one walk for the whole backlog, but a pin hides real detaches in between from the sweep limit.
- Record that the ring is strongly connected, and treat it as one object until a member is written. That is exact, but is a new kind of fact in the index.
