# A ledger member that got no appends kept erased bodies, under an erasure lag of 0

**Found by** an independent tester (a model).

**Cause.** The lag went by the leader's cut. A member cuts its own files only as far as it has applied the log.

**Fix.** The lag is at least the time by which the slowest running member is behind, less a window.

**Cost.** It is an estimate. It leaves out the seconds by which that member's cut trailed its position, and it counts a member whose files happen to hold no body.

**Test.** `LedgerTest.aRunningMemberThatAppliesNothingShowsInTheErasureLag`.
