# The sweep limit's question is a fact in the log

**Problem.** The limit failed open in six ways, with two causes. It kept no memory of what it had asked. And it counted with the sweep's own search, which may keep whatever it likes:
that is safe for deleting, and makes a count too low.

## What the log holds

| option | verdict, by reasoning |
| --- | --- |
| The commit alone | The gate cannot tell whose orphans a set holds, so it would have to trust the collector |
| The whole set | Over 500 million ids by default, on every ledger member, for as long as the operator takes |
| **The commit's detached candidates, its tops** | Chosen. The gate keeps the tops out of every set, and the safety rule already keeps all that a non-member reaches |

Sweeps take what the tops reach out of their set after the search. Making the tops anchors would spare that work, but needs a flag in the rows, which a rebuild loses.

## Counting

| option | verdict, by reasoning |
| --- | --- |
| A running total that releases hand on | Up to the limit is lost before anyone is asked |
| A mode of the search that ignores ranks and uses | It touches every walk, and the claims of early sets would park it |
| A separate count of everything | Reads each member again, from one coordinator |
| **The search, and then a plain walk from whatever it kept** | Chosen. Usually all of that is reachable, and the walk is a few rows |

The walk leaves out what a later commit is [known to have cut off](bugs/move-out-split-the-count.md). Without that, each document with a parent pointer that was deleted shortly before a large detach would count all of it.
A question is never withdrawn on that ground, only once the root reaches the top.

## What it costs

Nothing here has been timed.

- Two new records, and the tops of each question in the ledger's state.
- Each partition asks the ledger for the terms every 10 s, even when it is idle.
- Only while the limit can bind: up to 64 more reads for each live candidate and each survivor, shared within a sweep; one more read of each member of a spread search; and, past the limit, another where several commits meet.
- Where 64 reads do not reach the root, [the walk goes on](bugs/count-stops-on-a-long-dead-chain.md), and its path is remembered for a window.
- An operator who relinks only an inner folder must approve the rest, however small it is.

## What the oracle found

With the rule in the oracle, the old code failed 9 of the first 600 seeds. The new code first failed 2 of 3,000. In both, a commit had created objects inside a set that was being asked about, and one new top
that nothing referred to went. The others were held by that question. We kept this, since each upload into a waiting folder would otherwise be a question of its own, and the oracle now says so.

A later seed showed a real gap. A commit dropped two references to its top, and the row remembered only the one from inside the set. So the commit looked like an edit inside a set that an earlier
commit was being asked about, and went with that approval. A row now notes that it has forgotten a parent. `aCommitThatDropsTwoReferencesToItsTopNeedsItsOwnApproval` shows it.

The first review of the questions never ran, because it compared the loop's clock, which may be negative, with 0.

**What was left.** [Commits that a rebuild overtakes](bugs/rebuild-merged-commits.md), until builds [replayed the window](window-replay.md).

## Mutants that were refitted

The count's own walk made two older faults harmless in their stories, and their mutants were changed to fit. Each first fault now has a mutant again.

| first fault | mutant | what shows it |
| --- | --- | --- |
| A quick search forgets the hubs that it left undecided | `count_left_out` | The walk still counts them, so nothing goes unasked. The hub goes in a second set |
| The search is widened only by its job's own commits | `count_own_commits` | Objects go unasked while the question cannot be logged |
