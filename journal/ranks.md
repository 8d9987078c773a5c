# Ranks keep live candidates, in place of stamps

**Problem.** A candidate was kept by a walk to the root, or to a stamp that a newer walk had left. An append to a live list with a tail pointer read 4,800 rows,
and still 195 once [walks were shared](shared-walks.md). And a burst released one live object for every ten dead ones. Each became a candidate, at 18 rows and two calls, which
kept a fleet of one-core machines busy for minutes.

**Design.** Every object has a referrer of lower rank, or is queued; [the manual](../docs/design.md#why-the-work-stays-small) has the rules. The idea is that of Arborescent Garbage Collection (ISMM 2025),
made concurrent and durable. A row also marks one referrer as its support, once that is known to be lower. A release then needs no other row to see that a survivor is safe.

## The comparison

The loser is **stamps with shared walks, at `0a07a25`**. `LiveShapeCostTest` ran on both, in virtual time with four partitions, a 3 s window and scattered ids, once each.
The figures are rows read for each commit, with ranks lowered in brackets.

| shape | 2,000 links, 20 commits/s: stamps | ranks | 20,000 links: stamps | ranks | 2,000 links, 500 commits/s: stamps | ranks |
| --- | --- | --- | --- | --- | --- | --- |
| list with a tail pointer | 57 | **1.1** | 216 | **1.1** | 11 | **1.0** |
| the same, linked both ways | 19 | **1.1** | 20 | **1.1** | 5.1 | **1.0** |
| queue | 57 | **4.2** | 222 | **4.2** | 15 | **4.6** |
| version chain | **3.4** | 3.0 (2.0) | **3.4** | 3.7 (2.6) | **4.0** | 4.1 (4.0) |
| list in order of last use | 78 | **5.7** (1.3) | 563 | **5.4** (1.0) | 6.6 | 5.0 (1.5) |
| B-tree splits | 8.4 | 6.4 (0.7) | 20 | 21 (3.0) | 5.7 | 5.0 (0.7) |
| random moves | 12 | **4.5** (1.5) | 23 | **5.7** (2.2) | 3.5 | 3.0 (0.5) |
| list that takes over older objects | 59 | 25 (12) | 228 | 206 (102) | 12 | 6.8 (4.1) |
| rotating ring | **46** | 60 (29) | **213** | 199 (99) | 6.4 | 2.0 (0.5) |

There were 400 commits at the low rate and 4,000 at the high one. Unrelated garbage went within 0.41 s in every run of both. The list of older objects pays once, for lowering the list that was
there; the ring pays for ever. On a real cluster the editorial load read 9.2 rows a commit with stamps and 8.5 with ranks (500,000 objects, 1,000 commits/s, a 10 s window, one run each on a
shared machine).

`bench btree` read 14.4 rows for each live candidate with stamps, and 2.0 with ranks.

Ranks won, since their cost does not grow with the length of a list, and above all for the survivors: a burst of 1M in an imported, aged graph queued none. They lose on the ring and, slightly, on version chains, because
a lowered rank costs a line in the log and a write on three copies. With 128 partitions and 200 pushes a second, a version chain cost 26 rows and 19 lines a commit, since partitions lower the same links side by side.

A rank takes 2 bytes in a row that has not changed since its birth, and up to about 9 in one that has, or 15 once it is lowered. `bench growth` measured 15.8 to 17.4 bytes an object. Straight after the editorial runs above, uncompacted and with their dead rows,
the collectors held 48 MB with ranks and 34 MB with stamps; other changes lay between the two. Rows with random 61-bit ids took 32 bytes before ranks, and were not measured again.

Stamps, hint repairs, the overtaking of walks and the stop at any queued object are gone. Claims stay, because they keep two sweeps out of one dead set.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| How does a built or upgraded index get ranks? | All old objects share one rank, and a `StartRanks` record starts the rest. At that record every orphan is covered, so the old objects have a valid order that nobody computes | Ranks by depth must be equal on all copies, which takes a line in the log for each object. Starting at the upgrade itself fails, because copies upgrade at different positions |
| Are supports in the log? | No. Each copy notes its own, and a build's flood writes them directly. So copies queue different survivors, and each keeps a due list even if it is empty, or a follower's would never be settled | A record for each kept candidate |
| Is a supported object queued when a commit drops another referrer? | Yes, and settled by its own row | Not queueing it saves two local rows, but the sweep limit and `preview` need a commit's candidates, equal on all copies |
| How does a flood of bitmaps yield a path? | It goes back down with a bounded map of parents, and lowers all of the map when that is full | Parents on the way up cost 16 bytes for each object of a dead set that never needs them |
| What keeps a dead set's shared referent? | Only an object below every member | Its own rank, by which a dead leaf is kept by its dead sibling, and a B-tree goes in many rounds |
| What does the audit check? | A sample | Every object, which is a random read in another partition for each. A leak itself is found exactly |

## What went wrong

- **Placing a path just below its candidate, and asking a climb for a fixed room, was quadratic.** The list of older objects at 500 commits/s had not settled after 300 s: each path filled its room evenly, so the next climb
  went back through all of it. Now a path is spaced by the root of its room, a top without support falls by 2^62, and a climb that finds too little room asks for more by the square of its length. It then cost 6.8 rows.
- **Ranks turn a detached tree upside down** when a leaf is used, and `explain` then lost the commit that had cut it off. A row remembers the hint that was displaced.
- **Walking on past a used row** reads referrers that a lagging copy has not heard of, which raised a false alarm at seed 38. Reads now wait for the newest use that they have seen.
- **A climb kept its candidate by a reference that was already released**, since a dead row goes on listing those. One seed in 10,000 found it, as a broken rule and not yet a leak. A climb now lowers its candidate too, so the index checks that last reference like all the others.
- **The build's flood preferred a referrer that the object refers back to, even a later one.** That was harmless for hints and can close a cycle of supports. It now puts such objects off instead. Our first rule waited until the flood
  had nowhere else to go, and so it crept along the chained leaves of a B-tree: `bench btree` read 9.2 rows for each candidate. It now waits only while the flood widens, and that run reads 2.0.
- **One slow answer ended that flood**, on a slow fleet, and the next burst swept all its survivors. Its steps now answer that they are still at work.
- **An early set that a use had ended was not found again**, because the used object was kept by its dead parent. Its tops are now swept again with that use as their horizon.
- A list that is created in one commit with its tail pointer has a shallow tail, so its first append lowers all of it, once.
- **The sweep limit became less strict in one case.** If an earlier commit's orphan still supports what a later commit cuts off, that part may count for the earlier commit. We tried a walk past ranks while counting, and took it
  out: the supported candidate has been settled by the next recount, so the parts still went separately, each within the limit.

## Mutants

Seeds catch `birth_depth`, `strictly_lower`, `lower_the_path`, `lower_after_climb`, `lower_the_used`, `queue_unsupported`, `support_dropped`, `suspect_afresh` and `empty_due_list` at seed 1, `start_after_seed` at 3,
`lower_the_forgotten` at 4, `top_down` at 6, `only_lower` at 9 and `support_checked` at 75. `room_for_the_path`, `support_noted_late`, `link_into_old_ring` and `rerank_era` survived 400 to 600 seeds, and have stories.
The oracle computes every rank from the log and checks the rule after each record, so a mutant need not get as far as a leak. `stamp_age`, `stamp_until`, `suspect_before_stamp`, `stop_at_lost` and the two of shared walks went with their rules.

Seeds 100,000 to 109,999 are clean at `d892956`.
