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

**A sweep that ends tells every copy to drop its claims** (`2634c80`). It used to tell the copy that it would ask next. But a sweep is most often dropped
because a copy stalled, and that copy is then avoided, so it kept the claims for their full 20 s and parked the retry. In a fault run a burst waited 21 s;
`candidates_parked` rose all through the wait. The first guess was a lost message. The first fix told only the copies that were up, and a review by a model showed that a stall of 2 s marks a copy down.
The claims of a coordinator that dies still run out by themselves.

**Only tops are queued** of what a commit creates unlinked (`80dec7b`): first the objects that nothing refers to, then one of
each cycle that those miss. Every orphan is still reachable from a candidate. A first try was taken back when 2 seeds of 400
failed, because the simulator's oracle kept its queue by the old rule. The second changed the rule in the executable model first
(20,000 histories, clean), and in the oracle with the collector. In `ShapeCostTest`, a tree of 20,000 that is made before it is
linked is now kept for at most 10 rows, where it took at least one for each object, and one that is never linked goes for under 2.3
rows an object. A graph made one object a commit gains nothing.

**The B-tree's third read.** At 3.3 rows an object, each leaf was read by the descent, which set it aside as shared; by the climb
that found the chain dead; and by the witness. Shared referents are now confirmed while the descent runs, from the first 2,048
on, so the climb takes the component before the descent has read much of it (`ce8d159`). Treating a referent as dead as soon as its
hint has died would have been simpler, and was not built: it enters a moved subtree whose hint is stale.

| 1M objects, one run each on a busy machine: rows for each object reclaimed | before | at `2efbc6c` |
| --- | --- | --- |
| `btree` | 3.3 | 2.31 |
| `cycles` | 2.9 | 2.12 |
| `candidates` | 2.4 | 2.46 |
| `chain`; `dead-hub` (3M) | 2.05; 2.0 | 2.05; 2.02 |

Purging reads one more, and each copy decodes the row once more to remove it.

**One missing row held up 2,048 candidates**, because the request failed as a whole, and so did every retry. Splitting a batch that
keeps failing would have isolated it, but in an outage every batch fails, and each would become thousands. The reply now says which row
is missing. Only the candidates below it wait, and they show as lag until the index is rebuilt.

**The limit is a chain that changes partition at every link.** It took 16 s for 30,000 links on a busy machine, and 12 s on an earlier
one: a round trip each, whatever a row costs. So past about a million links it misses the promise, and says so. Sending the coordinator
whole blocks ahead of the walk would cure the benchmark's chain, which comes back to each block. A chain through live blocks would read 4,096
rows a link. It was not built.

We had assumed that other orphans go meanwhile, and the test written to show it failed. A quick sweep was bounded in rows only, so it followed such a chain for
50,000 round trips while the rest of its batch waited. It now also stops after 128 round trips in a row.

**Ordinary sweeps and the ledger.** With a fixed 0.2 s between sweeps, the leader's messages from sweeps grew from 1.9k to 5.4k
a second between 64 and 512 partitions, at the same commit rate (simulated). The interval now grows with the partition count.
