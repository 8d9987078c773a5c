# The median member's clock was miscounted when answers were late or missing

**Found by** an independent tester (a model), in [the first fix for a fast leader](fast-leader-shortened-windows.md). It was never released.

**Cause.** Each round took the median of the gains that it had just proved, and forgot the rest. But two members need not prove the same gain in the same round.

| story, with a window of 60 s | what happened |
| --- | --- |
| The leader runs at 1.1 times true time, and the two followers' calls are 250 ms late by turns | Each round proved a gain on one member only, so the median was 0. The orphan went early |
| The leader runs at twice true time, and the followers are silent by turns | Each gain counted twice, and the orphan was still there after 67 s |
| A follower's clock stands still for two minutes, as in a suspended machine. The other is silent when it returns | The two minutes counted as the leader's gain, and the orphan was still there after 67 s |

**Fix.** For each member the leader keeps the gain that is proved and not yet counted. The median is taken of those, and subtracted from all, also from the silent members'.
No member's balance may exceed the time since the last round that had an answer, plus one round. Any more was gained while others vouched for the leader.

**Why the balance needs that bound.** Without it, a follower with a slow clock would save up hours, and windows would stop for that long once the other follower was silent.

**What is left.** With one of three members dead, the slower of the two clocks counts, since nobody can tell which is right.

**Tests.** The three stories are in `FastClockStoriesTest`, and failed before.
