# The backup's lag began again at an election

**Found by** a model, by reading the manual against the promises.

**How it showed.** A new leader gave a lag of 0 for a backup that had stopped. With two backups, the status switched between them.

**Cause.** The leader kept one report, in memory.

**Fix.** Each report is a `BackedUp` record, and the ledger's state keeps the last one of each backup. The status shows the one that has got furthest, which is what a disaster would leave. A backup is named by its machine and its folder's path.

**Other options.** Showing the one that is furthest behind: a single run to a scratch folder would raise the alert for ever. Logging only some reports: after the last, a new leader would show a lag for a backup that has every commit.

**Cost.** Four small records a second for each backup. A backup that is given up for good keeps its alert raised [until it is forgotten](retired-backup-lagged-for-ever.md). A second backup that stops does not show while the first runs.

**Test.** `TransferStoriesTest.theStatusShowsTheFurthestBackupAndItsLagOutlivesAnElection`.
