# Commits were slowed without an overload

[On 64 machines](../fleet-runs-with-the-judge.md#64-machines-again) commits were slowed twice for minutes, and neither time did they come too fast.

| cause | now | the story that failed |
| --- | --- | --- |
| The lag of sweeps and releases is the worst collector's, so one saturated machine slowed everyone | Ground that one collector loses, or a tenth of them, counts only beyond two minutes | `oneSlowCollector` |
| The judge was excused during a burst's walk, but not while witnesses and stores worked on the set | A burst excuses every stage while it is over twice what commits have written since, for five minutes at most | `aJudgeThatIsSlowAfterABurst` |
| The limit rose by 2% a second even when the stage was idle | After 3 s of that it rises by up to 7% | `aLowLimitEndsSoonAfterItsStageHasCaughtUp` |

**What lost.** We first left the slowest collectors out of the stage's lag, and gave them two stages of their own with more patience. In a real overload the limit then followed
the others, and the lag was 33 s where the story allows 30. So the lag is still the worst, and only the blame changed. That version was not committed.
Never counting one collector would let a single busy partition break the ten minutes.

Slowing a collector in a story takes care. A delay beyond a call's timeout makes its front stand still, which is never blamed on commits, so the first story passed without the fix.

These fixes have run in the simulator only, and no independent tester has tried them.
