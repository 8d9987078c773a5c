# After a rebuild, pending orphans counted as one commit

- **Found by** an independent tester (a model).
- **How it showed.** An accident of 5,001 objects waited, and ten detaches of 301 were inside their window. After `rebuild` there was one question, about all 8,011.
- **Cause.** A new index queues all old garbage under the build's TID, and the question was not in the log.
- **Fixed first.** The accident's question outlives the rebuild, and its objects are not counted with the rest. Approving the rest takes none of them.
- **Open in 0.2.0.** The small detaches still counted together, and asked if their sum was past the limit. A new index cannot tell them from one commit that emptied a folder.
  Counting each top by itself would let such a folder go unasked, so they wait. A fix must read the window's commits back from the stores' old versions.
- **Considered since, and not built.** Carrying the old index's queue over the build: it does nothing when that index is lost or wrong, which is when most builds happen. Asking only if one top alone is past the limit:
  that lets an emptied folder go. The present error only ever asks too much.
- **Built, and not kept.** The build's audit read every replaced version in the stores' checkpoints, grouped the garbage by the commit that dropped it, and queued each group under a record of its own, which then counted as a commit.
  A commit with a parent that is garbage too stayed with the rest. In the simulator, the three small detaches then went unasked, and the other stories of a rebuild passed. But:
  - It failed open. Under a limit of 10, a commit dropped 9 objects and created 9 unlinked, and all 18 went unasked. Creation leaves no replaced version, so that needs a second source.
  - With a build that took two windows it changed nothing, since the versions were pruned before the audit. At the default limit of 500 million objects, a build is likely to outlast a window of minutes.
  - By reasoning: it logs a record for each commit of the window, and starts those windows at the audit and not at the build's beginning.

  The next attempt should send drops and creations with the graph, from the build's own checkpoint. Even that cannot help orphans that were already due, as after a pause or with the index lost:
  the stores and the log then keep nothing that tells ten small commits from one large one, so asking is the only safe answer.
- **Fixed** in just that way, by [replaying the window](../window-replay.md). Orphans that were already due still count as one commit.
- **Tests.** In `SweepQuestionStoriesTest`: `aQuestionOutlivesARebuildAndHoldsUpNothingElse`, `aRebuildDoesNotPartWhatOneCommitDroppedFromWhatItLeftUnlinked`, and `smallDetachesThatARebuildOvertakesNeedNoApproval`, which was expected to fail.
