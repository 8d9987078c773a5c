# Partly open: after a rebuild, pending orphans count as one commit

- **Found by** an independent tester (a model).
- **How it showed.** An accident of 5,001 objects waited, and ten detaches of 301 were inside their window. After `rebuild` there was one question, about all 8,011.
- **Cause.** A new index queues all old garbage under the build's TID, and the question was not in the log.
- **Fixed.** The accident's question outlives the rebuild, and its objects are not counted with the rest. Approving the rest takes none of them.
- **Open.** The small detaches still count together, and ask if their sum is past the limit. A new index cannot tell them from one commit that emptied a folder.
  Counting each top by itself would let such a folder go unasked, so they wait. A fix must read the window's commits back from the stores' old versions.
- **Considered since, and not built.** Carrying the old index's queue over the build: it does nothing when that index is lost or wrong, which is when most builds happen. Asking only if one top alone is past the limit:
  that lets an emptied folder go. The present error only ever asks too much.
- **Tests.** In `SweepQuestionStoriesTest`: `aQuestionOutlivesARebuildAndHoldsUpNothingElse`, and `smallDetachesThatARebuildOvertakesNeedNoApproval`, which is expected to fail.
