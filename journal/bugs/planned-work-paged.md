# An announced maintenance paged the operator

- **Found by** an independent tester (a model), on 0.5.0, in a real Prometheus.
- **How it showed.** `WinnowCopiesLost` fired five minutes after a rack under maintenance was stopped. It stayed on, so a real failure meanwhile raised no new page.
- **Cause.** The rule knew only that the cluster was not healthy.
- **Fix.** The metric `winnow_only_planned_work` says that all else is sound, and the rule is silent while it does.
- **Option.** Silencing the rule during any maintenance needs no metric, but hides the second failure, which is the dangerous one.
- **Tests.** A case in `alerts.test.yml`, which failed before, and `ClusterMetricsTest.workIsPlannedOnlyWhileAllElseIsSound`.
