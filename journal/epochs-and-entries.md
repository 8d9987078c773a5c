# Reading the past at any backlog

**The problem.** The judge reads each row as it was at its batch. Release 0.4.0 did that by undoing every later change, so a read cost more the further behind the judge was.
On 64 machines it [stopped for good](bugs/judge-never-caught-up.md). Two earlier patches, [a cache of sums](judge-catching-up.md) and [sketches](fleet-runs-with-the-judge.md), had only moved the point at which that happens.

## What we built

Each commit's pages of changes stay on disk until it is judged, as before. All else is derived from them, in `Past`.

- The **epoch** holds the changes of the first unjudged commits in memory, by object, up to 2 MiB for a copy. That is about 18,000 objects, or 130,000 references of a few hubs. A batch never goes beyond any partition's epoch.
- **Entries** sum up all later commits on disk. A reference that they changed has one entry at each end, unless it exists neither at the epoch's end nor now. So an object has no more entries than references then and now.

A read takes the present row, applies its entries, and undoes a part of the epoch. When a verdict makes room, the epoch takes the next pages and retires their entries. Each page is entered once and retired once.

## Options

| option | built | verdict |
| --- | --- | --- |
| A larger cache of sums, and more sketches (`3f565f73` has both) | earlier | Any cache is outgrown, and each miss costs the whole backlog |
| Entries for every unjudged commit, relative to the last verdict, with the epoch applied forward | no | This was the plan. It costs about ten puts and ten deletes for an editorial commit, or needs a second kind of entries in memory while the judge is near |
| **Entries only beyond the epoch, which is undone backward** | yes | The same bounds with one kind of entry. While the judge is near there are none |
| One key for each entry | no | A commit that drops a million references would write two million keys, and a scan would pass their tombstones |
| **Entries in sorted chunks of 64 that span objects, written for many commits at once** | yes | See the figures |
| Entries that only say "this differs", with no span | no | Enough for the judge. But a reference that was dropped and added again would look as if it had always been there, which misleads overtaking |
| Enter each commit while it is applied | no | A hub's chunk would be rewritten for every commit. An index of 0.4.0 would need a second path for its old pages |
| Fill every copy's epoch (`fc38d815`) | yes | With 128 partitions on three collectors, a long backlog would hold 256 MiB on each, by arithmetic. A copy now takes its share of 32 MiB, and the rest only when a reader asks |

The limit of an epoch depends only on the commits and the last verdict. So every copy can reach the TID that another has listed.
A commit that would fill an epoch alone ends it, and stays in its pages. So a large commit gets no entries while the judge is near. [An epoch has since taken many such commits](large-commits-in-an-epoch.md).

## Figures

All are counts in the simulator, except the first row. The two parts were measured only together, since neither gives a bound alone.

| | before | after |
| --- | --- | --- |
| 400 hubs and a backlog of 1,500 commits, on real processes and four crowded cores | no verdict in 121 s | caught up in 8 s |
| MB allocated to judge the first 300 commits of a backlog of 600 (`HubBacklogCostTest`) | 3,072 | 139 |
| the same, of a backlog of 3,600 | 23,853 | 133 |
| keys written for each commit on each collector, with the judge near | 4.835 | 4.835 |
| the same, with the judge stopped for 30,000 commits | 3.611 | 3.631 |
| bytes written then | 190 | 196 |

The last three rows are of four partitions, where each commit adds a document with three assets and drops another. In the stopped run the epochs took most pages, and 4,600 on each collector were entered.
The allocations include the oracle's, and the caches in that test are small.

**What it costs.** `bench outage` already makes a backlog, so we added no scenario. We ran it at 1,000 commits a second, with the collectors down for 80 s, once each on four cores of a saturated machine.
0.4.0 caught up in 60 s, and its collectors used 125 s of CPU after their return. This design took 63 s and 140 s, in a build that had other changes too.
So where the old cache still fitted, entries gain nothing, and may cost a tenth more CPU until the backlog is gone. Every copy makes them, where only the copy that was asked made sums.

## Overtaking

The overtaker used to read exact rows at any due commit, which no longer exist beyond the epoch. `DueCommit` climbs over references that certainly existed: those in the epoch, present ones with no entry, and entries' spans.
It floods down to what it can prove, and so overcounts where it cannot. It leaves a commit to the judge if the flood meets an object that was used later, where the old rule left out only that object.
It cannot see a reference that was both added and dropped beyond the epoch, except at an object's last use. `Lookahead` uses the same spans, so its pins for a jumping pointer end with the epoch.

## Going back to 0.4.0

Pages and rows keep their formats, and 0.4.0 ignores the entries. But it removes judged pages without retiring them. The entries therefore record which pages they sum up.
If that run begins before the last verdict, an older program has judged, and the copy deletes the entries and makes them again. The same background work makes them for an index that has none.

## Wrong guesses

- We expected to need entries in memory for a judge that is near. Beginning them at the epoch's end made that unnecessary.
- The first design ended an epoch at its last commit's TID. A copy that had said "no limit" would then have shrunk its answer when the next commit arrived. It ends just before the first commit that it lacks.

## What is left

- Showing that a hub had no live referrer at a commit still pages through those that it has gained since. That is bounded by its present size. A climb that only needs one referrer turns back at the first empty page.
- An index that has no entries yet answers for a busy row only once they are made, which is one pass over the backlog.
- Entries are read on the loop, with no reading ahead. A backlog that does not fit the machine's memory has not been run, and nor has the fleet run been repeated.
- Without sketches, a batch carries each hub's changes even where only its rank matters, [up to a bound](bugs/batch-held-every-hubs-changes.md).
- Each partition that a batch lists may fill its epoch, and that memory is not taken from the node's budget.
