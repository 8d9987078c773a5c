# A late judge was called "suspended"

- **Found by** a review by a model, in a run of 0.5.0 on 64 machines.
- **How it showed.** A detach had no verdict for ten minutes. For a moment the status said "suspended for replaced versions that are kept for an undo".
- **Cause.** Versions wait for the judge, so the erasure lag reached ten minutes just before the reclaim lag did, and any kept version counted as an operator's choice.
- **Fix.** If reclaiming is itself late, and nothing suspends it, the verdict is "NOT being kept".
- **Test.** `MonitoringTest.versionsThatWaitForALateJudgeSuspendNothing` failed before.
