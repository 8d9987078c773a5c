# `promote` took a follower that was reading for dead

`promote` goes ahead once the follower has taken no step for 5 s. But a follower took none while it read without finding anything to send.
A new one reads up to ten minutes of log that the standby has already. After a change of the primary's leader, it reads every id that was ever reclaimed.
Both are likely in a disaster. The standby was then opened for good without commits that the backup had, with only a warning afterwards. An independent tester (a model) found it by reading the code.

**Fix.** Every such reading takes an empty step each second. When a gap's scan has come, the follower first withdraws its report that it waits for one.
The steps come from the reading itself. A timer would vouch for a follower that hangs, and a failed step of its could make the ledger take the next real one for a repeat.

**Left.** One file that takes over 5 s to arrive still counts as silence. `--at-least` never goes ahead early.

**Tests.** `BackupReplayTest.aNewFollowerShowsLifeWhileItReadsWhatTheStandbyHasAlready` and `itShowsLifeAndNoProblemWhileItReadsAScanThatItHasWaitedFor`.
