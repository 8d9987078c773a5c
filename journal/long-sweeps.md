# One large set, one sweep

**Problem.** A 50M subtree must go within a minute, without holding up the ordinary orphans that fell due beside it, and
for about two rows read an object, however many candidates lie inside it.

**Capping Extend** at 100,000 ids, and letting releases spread the rest, was the plan for trees. It was not built. Every edge
that leaves a capped set goes through the log, a row update on three copies and the queue; and a component with parent
pointers needs one unbounded sweep anyway. So there are two kinds. A quick sweep is bounded, and is split when it outgrows
the bound. A thorough one is unbounded, paced, and has a lane of its own. A tree releases nothing at all. The price is that
a change of leader restarts the whole set.

That much passed the trees at 2.0 rows an object. Four shapes then failed, each found by running it on a real cluster:

| shape | what went wrong | change | rows read |
| --- | --- | --- | --- |
| A dead 1M B-tree whose leaves are chained | Each leaf has three referrers, so Extend left it to Release. Then nearly every leaf was a candidate in one component | A thorough Extend climbs from referents that Confirm cannot decide | 45 → 3.3 an object; 32 → 4 s |
| 5,000 live candidates on a 1M chain | Stamps stayed with each coordinator, so every partition walked the chain | Paths are stamped at the partitions that hold them; younger walks wait on claims | 23 → 2.7 times the chain |
| A folder whose children point back, and whose hint was lost | A flood that reaches the root does not know its path, so nothing was repaired. Found by reasoning, then reproduced in `ShapeCostTest` | A short search from the root, within what the flood visited, repairs the hints | the folder's children once, in place of once a candidate |
| 4M objects, loaded bottom-up and detached within the window | All were candidates. Each batch extended 50,000 rows, gave up and split, down to single candidates. Nothing was reclaimed in 200 s | Extend leaves claims too, quick sweeps respect them, and one candidate goes ahead as a thorough sweep | 4.0 an object, in two sweeps and 59 s on a badly overloaded machine. Seeded, at 160,000 objects: 3.6 for a tree, 6.4 with parent pointers |

The wrong guess behind the last was that only walks *toward* the root can collide.

**Claims go to whoever began first.** At the ledger a sweep keeps its age from one attempt to the next, so that it cannot
starve. For claims that would let each retry displace a search that was nearly done.

**Tried and taken back:** queueing only the tops of what a commit creates unlinked. Every orphan would still be reachable from
a candidate, and a bottom-up load would queue one object a commit. But it changes what a `Cursor` must cover, and the
simulator's oracle, which keeps the queue by the original rule, failed 2 seeds of 400. It remains the cheapest gain for such loads,
and needs the oracle changed with it.

**Ordinary sweeps and the ledger.** With a fixed 0.2 s between sweeps, the leader's messages from sweeps grew from 1.9k to 5.4k
a second between 64 and 512 partitions, at the same commit rate (simulated). The interval now grows with the partition count.
