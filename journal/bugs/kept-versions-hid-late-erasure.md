# Versions that were kept for an undo hid all other late erasure

- **Found by** an independent reviewer (a model), by reading. It was never released.
- **How it showed.** While any store kept a version for an undo, the status's first line and `WinnowErasureBroken` ignored the whole erasure lag. A question may stand for days, and so may a longer window. A ledger member that never deleted its log then paged nobody, where 0.4.0 did.
  With kept versions and no question, the line also said "is being kept" at a lag of up to 10 minutes.
- **Cause.** The lag is a maximum, so nothing told what lay beneath the kept versions.
- **Fix.** The leader adds the figure `other_erasure_lag_ms`: the members' logs, and how long a running store has had files that it cannot date. A store's known work is already in the purge lag. The verdict and the alert use it.

A second copy of the whole calculation would need a second time in the log and in each store's note. A field of the status could not be used before finalizing, so it is a node's figure.

**Left.** The stores' part of the figure starts again with each leader. The erasure lag itself does not.

**Tests.** `MonitoringTest.keptVersionsHideNoOtherLateErasure` and a case in `alerts.test.yml`, which both failed first. `HiddenErasureStoriesTest` checks the figure.
