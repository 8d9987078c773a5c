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

## Each jump walked the ring

A jump drops the support of the whole ring, so the judge climbed from the old entry to the new one, and gave that half of the ring new ranks. A large ring that jumped many times a second therefore
outran the judge. Small orphans overtook it, but a large detach waited for the whole backlog, and the trash showed nothing new.

**Fix.** `ReachabilityProof` climbs once over the references of the whole backlog. Each reference comes with the TIDs at which it was there, and each object gets the TIDs at which it reaches the old entry.
If the root gets all of them up to some TID, the entry is pinned until then. The ring goes on resting on it, so later jumps drop no support, and the ring is walked once when the pin ends.
Such a pin says only what is true. It hides no detach, and the oracle checks every verdict as if it were not there.

`Lookahead` decides when to try. A proof is wasted on a real detach, so proofs may read eight rows for each rank that the judge has had to give since it last kept up.

| option | built | verdict |
| --- | --- | --- |
| Pin the old entry until a later commit at which the root reaches it, as for a move | no | It hides real detaches in between from the sweep limit |
| Record that the ring is strongly connected, until a member is written | no | It is a new kind of fact in the index, and each added entry would void it |
| Follow only references that never change, and look at the pointer for each commit | no | It fails once the ring is edited, or the pointer is replaced by a new object |
| **Pass sets of TIDs up the referrers** | yes | It is exact for any shape, and the log's records keep their form |

**Wrong on the way.**

- The first version took a missing date for a judged commit, but an object's creation leaves none. The proof failed at each try, and the judge stood still. A proof that fails now forfeits all credit.
- In a tangle one proof took 4.3 s, since each range of TIDs was passed on very many times. That work is now bounded by the changes that it has read.
- A small ring fits a batch, where no proof is tried. A batch that keeps giving the same objects new ranks now ends there. Real processes did not need this at the rate of one client, with a ring of 1,800.

**Result.** With the tester's 3,000 jumps about 50,000 entries, all were judged and the orphan was gone 1 s after its window, in one run on four crowded cores.

**Cost.** One new request between collectors, so proofs begin only once an upgrade is finalized. Until then a ring still outruns the judge. A judge that is behind may waste a proof before each large commit.

**Tests.** `BacklogCostTest.aPointerThatJumpedAboutALargeRingCostsAFewWalksOfIt` and `aSmallRingIsPinnedToo` fail without it. `JumpingPointerTest` also edits, breaks and cuts off the ring, under the oracle.
