# A build starts at the floor and replays the window

**The problem.** A new index knew only the present. Every window [started again](bugs/rebuild-restarts-every-window.md), and the pending commits [counted as one](bugs/rebuild-merged-commits.md).
With a judge it got worse: marks are now the only record of what a commit detached, and the upgrade to them is itself a build.

## Where the window's commits come from

None of the rejected options was built, so they have no numbers.

| option | why not |
| --- | --- |
| The log | It is cut within seconds |
| The old index's dates | Most builds follow its loss or an alarm, and it keeps dates only until they are judged |
| The change feed, with reads | It expires with the floor, which moves on during a build. Holding the floor would delay erasure |
| The stores send dated changes straight to the index copies | A new object's rank, and whether it is a top, depend on its whole commit. A partition that sees only its own part must take every child of a newborn in another partition for unlinked. The judge would then lower most of a large upload, one log line an object |
| The same, joined by TID on all collectors | Exact and parallel, but a second shuffle that must survive crashes |
| **The coordinator sorts the writes by TID, and runs the ordinary analyser** | Chosen |

The stores' checkpoint has the row of every version that was replaced after the floor, and no body. A creation leaves no replaced version, but shows as a chain that does not reach back to the base.
The analyser then sees each commit whole, and the copies apply its shares with the code that applies the log. So nothing about dates, ranks or queues is written twice, and the oracle can check a replayed commit like any other.
Only the order of a commit's writes is lost, which may choose another top in an unlinked cycle.

**The cost.** One collector sorts the window on its own disk, and the judge, which is serial too, takes every commit again. With a window of days at thousands of commits a second, that is hours and some hundred GB, by estimate.
Ranges of TIDs could go to different collectors if that matters. It has not been measured at that size.

## One mark, not two

The old garbage must be found as of the base, and the audit of a new index marked as of a later marker. Auditing at the build's own marker would need a checkpoint of each new copy, which a restart loses.
So the mark reads the build's store checkpoints as of the base, while the copies are written, and the later comparison only adds up hashes. The price is that those checkpoints are needed to the end: if all of a partition's stores restart, the build does too.

Tops come from a pass over the garbage's references. Trying the lowest id first, as the audit did, names leaves in a graph that was loaded bottom-up.

## Old garbage and the sweep limit

The model gave all old garbage one mark, which waits if a question stood or the judge was behind. Here a lone question keeps its commit and what its tops reach, so that an operator's `sweep approve TID` works
across an upgrade. The rest waits by being given the size that it could have been part of, so no second rule is needed in the sweeps or the ledger.

## What went wrong

- A reference that dangled at the floor, and was mended since, would be built into every attempt until the floor passed it, and for ever under a hold. Hence the attempt without the window.
- At first every standing question kept what its tops reached. With rebuilds made far more frequent, one of 2,000 seeds approved a question about 4 objects during a build, and 31 went under it, among them a later commit's that was past the limit.
  Tops prove nothing about whose orphans lie below them, unless nobody else's can be waiting (`one_question`).
- The flood of supports has to read as of the base. Reading the present gave a ring the parent that it got later, and the judge then missed its detach (mutant `flood_as_of_base`).
- A copy that was saved inside a replayed commit would have finished it under the marker's TID (`replay_resumes`). The first story for that passed on the mutant, since applying creations twice is harmless.
- The status showed no lag between a verdict and the next tick. A build that outlasted a window made that gap 50 s of hidden wait, and the oracle found it.
- Four older stories stopped testing the flood and the slices, because their whole graph was now inside the window and was replayed. They now wait for the floor first.

## The audit of marks

Marks are as of the last judged commit, and the audit's checkpoint is later. A second mark as of that commit would be exact, but doubles the audit, and is impossible once the judge is behind the floor.
Excusing all that a recently used object reaches would excuse everything under load. But whatever was cut off since hangs from a used object that is itself unreachable,
and whatever was linked again hangs from a used object that is marked, along marked objects only. Both walks are small, and everything else must agree exactly.

## Reclaiming during a build

Not built. Most builds follow a lost or wrong index, or an import, and then there is no index to sweep from. Only an operator's rebuild of a sound one could go on with the old copies.
A node would have to run two copies of a partition, and the new judge would meet Executes of objects that it has yet to mark.
