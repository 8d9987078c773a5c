# The feed passed over a forced recovery in silence

**Found by.** An independent tester (a model).

**How it showed.** A long poll after a lost TID was under way during the recovery, and returned the new epoch's first commit as if it followed.

**Cause.** The gateway tested the TID once, on entry, against a topology that had no gap yet. The leader did not test it.

**Fix.** The leader tests it after its wait, and the gateway before it replies. A gateway drops its pages when the term changes.

**Options and costs.** After an election each gateway fetches its pages again.

**Test.** `HistoryStoriesTest.aFeedCallThatIsUnderWayFailsWhenARecoveryLosesItsTid`.
