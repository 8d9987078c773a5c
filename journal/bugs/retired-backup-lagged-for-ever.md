# The lag of a retired backup grew for ever

- **Found by** a model, as a cost of [keeping the reports in the log](backup-lag-began-again-at-an-election.md).
- **How it showed.** After one `backup --once`, `backupLagMs` rose and its alert stayed raised, and nothing could end that.
- **Fix.** The order `forget-backups` drops every report. A backup that runs reports again within a second, so the order needs no name and cannot hide it.
- **Options.** Letting a report expire would end the alert of a backup that has died. Naming one backup needs its machine and path, which the status does not have.
- **Cost.** `WinnowBackupSilent` fires for a day afterwards, if no other backup runs.
- **Tests.** `TransferStoriesTest.aRetiredBackupStaysForgottenUntilItReportsAgain` and `ContinuousBackupTest.aRetiredBackupCanBeTakenOutOfTheStatus`.
