# `promote` took a follower that was reading for dead

`promote` goes ahead once the follower has taken no step for 5 s. But a follower took none while it read without finding anything to send.
A new one reads up to ten minutes of log that the standby has already. After a change of the primary's leader, it reads every id that was ever reclaimed.
Both are likely in a disaster. The standby was then opened for good without commits that the backup had, with only a warning afterwards. An independent tester (a model) found it by reading the code.

**First fix, since deleted.** Every such reading took an empty step each second. One file that took over 5 s to arrive still counted as silence.

**Fix.** Silence is no evidence, so `promote` now refuses unless the follower has finished a round. Its refusal names the `--at-least` that promotes the standby as it is, so a lost backup costs one more command.

**Test.** `StandbyTest.oneFollowerWritesAtATimeAndHalfAStepIsNeverPromoted` failed first.
