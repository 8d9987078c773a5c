# One flipped bit in a member's file started a forced recovery

**Found by** an independent tester (a model).

**How it showed.** After one bit of `raft/member` changed, reclaiming was paused for a recovery that nobody had ordered, and ids jumped by 2^40.

**Cause.** The file had no checksum, so any digits passed as the epoch, and members take the highest epoch that any of them reports.

**Fix.** Format 3 ends with a checksum. A file that fails it counts as damaged, with no epoch.

**Cost.** A file of format 2 stays unchecked until the member next writes it.

**Test.** `MemberFileTest`.
