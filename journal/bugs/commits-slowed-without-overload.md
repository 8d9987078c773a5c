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

## The brake was removed from four stages

Those excuses were not enough. We let the collector that judges run for 60 ms in every 760, on real processes at 600 commits a second. Within a minute, all commits were cut from 6,600 written objects a second to 1,100.

| stage | why its lag proves no overload |
| --- | --- |
| The judge | It runs on one collector and takes commits in order. A slow machine, or hard commits, look just like too many |
| Sweeps, releases | Each asks other collectors, so all can be late for the sake of one. A single late collector was excused for only two minutes |
| Purging, and all of those | A burst's work shares their machines, and was excused for five minutes, whatever its size. A new leader forgot the burst |

So these stages slow no commits. Their lag is reported, and deletion waits. Only the analysis keeps the brake: every copy does it by itself, so the lag of most copies is not one machine's doing.
It counts only beyond two minutes, and not during a rebuild, a long walk, or a burst that outweighs all that was written since.

**What the brake protected.**

| what grows | what bounds it |
| --- | --- |
| The log, while the analysis is behind | The brake that stays. If the ledger's disks fill first, the index is given up and built again |
| Garbage on the stores, and versions kept for unjudged commits | A full disk refuses commits that add data, as during a pause. The alerts on lag come long before |
| The index's queues and unjudged changes | Only the collectors' disks. A small entry for each unreleased set is also in memory. We read that, and did not run it to its end |

**The cost.** A load that steadily outruns the judge or the sweeps has a reclaim lag that grows until the load falls. The brake had held such a lag under a minute, at three times too many commits.

| option | why not |
| --- | --- |
| Longer excuses | Each is too short for some burst. Not built |
| Slow commits only if most collectors are busy | It cannot help the serial judge, and a burst makes all busy too. Not built |
| No brake at all | An index that can never catch up would fill the ledger's disks, and then be rebuilt without end |

**Three more bugs came to light.**

- On real processes, with all three collectors starved, the brake never started, though the analysis fell nine minutes behind. Starved collectors miss heartbeats, and each such gap wiped out the count.
  A copy's last report now counts for a minute, and two copies are enough. A cluster with a single collector is never slowed.
  In the same run the limit then began at a lag of 137 s. The lag still rose to 314 s, and the limit ended by itself once we stopped starving the collectors.
- No story had overloaded the analysis. The first one showed the limit holding it 8 s behind for ever, and a copy that is over a second behind reclaims nothing. The limit now stays low until it has caught up.
  In that story reclaiming then goes on, but slower than garbage is made, since the collector's own records share the starved log.
- The stories' list of logged limits was always empty, because it came from an oracle that had been dismissed. Their second check, of the counters, did work.

**Tests.** The run on real processes slowed no commit afterwards. In `UnslowedCommitsStoriesTest`, `oneSlowCollectorThatJudges`, `oneCollectorThatNeverFollows` and `aStageAfterTheAnalysisThatCannotFollow` failed before. `SlowedCommitsStoriesTest` overloads the analysis.
