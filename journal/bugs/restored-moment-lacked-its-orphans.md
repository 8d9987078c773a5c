# `restore --at` lacked orphans that were readable at that moment

- **Found by** an independent tester (a model).
- **How it showed.** None of 100 orphans came back at a moment inside their window. The command exited 0, and named no gap.
- **Cause.** A step of the backup's log dated all the ids that it found reclaimed by the last commit before the step. On a quiet database, or between two runs with `--once`, that is long before they went.
- **Fix.** From cluster version 5 on, the leader gives each sweep's TID, and the log has a piece for each sweep. Until then the ids are dated by the step's end, which keeps too many.
  After an election the leader knows no earlier sweeps, and a scan lists their ids without TIDs. States before that scan's end keep those objects, and those of later sweeps, to which they may refer.
- **Why the backup has their versions.** A step counts only if the snapshot at its start is still readable at its end. Nothing that was written since can then have been reclaimed.
- **Not chosen.** Dating by the step's end alone needs no new message, but brings erased objects back at every moment between two runs.
- **Cost.** One frame for each sweep, and the leader's answer has the ids twice.
- **What is left.** Logs that 0.3.0 wrote keep their dates. A base, or a scan after a gap, never saw the orphans that went before it read them.
- **Tests.** `ContinuousBackupTest.aMomentHasExactlyTheOrphansThatWereStillThere` and `BackedUpStateTest.whatWentAtAnUnknownMomentIsKeptUntilItHadSurelyGone`. Both failed before.
