# Work done in a lost history hid the lag

- **Found by** the simulator: `HIDDEN_LAG` in 5 of the first 250 seeds with a recovery that loses commits.
- **How it showed.** After a forced recovery, or a restore of the ledger's folders, the status showed no reclaim lag while due orphans waited. That lasted for as long as the lost stretch was, which can be hours.
- **Cause.** A copy says that it serves until it next reaches the log. The new leader believed those first heartbeats, and logged their clocks, which were ahead of its own. The ledger keeps the best reading that it has seen.
  The same reports could count toward a cut of the log, or toward a store that lets the window run. Neither was seen to do harm.
- **Fix.** The leader leaves out a serving copy whose position it has lost, before anything reads the heartbeat (`LostHistoryDetector.withoutLostCopies`).
- **Options.** Capping the logged clocks at the log's own would still call all work up to the recovery done.
- **Tests.** `RecoveryStoriesTest.whatCollectorsDidInTheLostHistoryDoesNotHideTheirLag`, which fails without the fix. The oracle now refuses an `Analysed` record that is ahead of the log's clock.
- **Cost.** None measured. A reading that an earlier release has logged stays until the log's clock passes it.
