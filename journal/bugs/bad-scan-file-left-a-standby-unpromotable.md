# One bad file of a gap's scan left a standby unpromotable

**Found by** an independent tester (a model), in the fix of [the hold inside a leap](held-standby-stopped-inside-a-leap.md).

**How it showed.** The backup had a gap, and one part of its scan was damaged. The standby had applied nothing of it, but `promote --at-least` refused for good.

**Cause.** A leap began with a step that reclaims, even with no id, and that step marks the standby as not whole. Only then were the objects read. Release 0.5.0 had the same flaw once a leap had written 4 MiB.

**Fix.** A standby that is whole reads all the leap's files through before its first step. A leap with nothing to reclaim logs no step for that.

**Options that lost.** Leaving out only the empty step passes the tester's script, but not a gap with a sweep or with over 4 MiB. Keeping the first reading for the writing needs as much memory or disk as the scan.

**Cost.** A leap's files are read twice, and the standby can be promoted during the first reading. While a file is bad, each new try reads up to that file again. A file that goes bad between the two readings still stops the leap half way.

**Tests.** `BackupReplayTest.aBadFileOfAScanStopsItBeforeTheLeapAndNotInside` and `aSmallLeapThatReclaimsNothingIsOneStep`.
