# A question stood on after its relink, or kept its first count

- **Found by** independent testers (models), once each, and then shown in the simulator.

| how it showed | cause | fix |
| --- | --- | --- |
| A question stood long after its only top was linked again | The review rests for nine times as long as it took. With parent pointers it walks the whole set, and a slow node lengthens it too | A top that a commit has used gets a bounded look within a second, apart from that review |
| After a partial relink during a pause, or after a rebuild, the status kept the old count | Only a sweep of the commit's candidates renewed it. None runs in a pause, and a new index has none | There, the partition of the first top walks down from the tops, and lowers the count |

- **Rejected.** A cap on the rest: a set of millions would be walked without a break. Letting the new walk raise the count: in a new index that would [widen an approval](rebuild-widened-an-approval.md).
- **What it costs.** One look into a set of ids for each object that a commit uses. During a pause, one more walk of each waiting set, for a tenth of the time.
- **Left.** A relink that does not touch a top, or puts it over about 190 links deep, still waits for the full review.
- **Tests.** In `StandingQuestionStoriesTest`: `aRelinkEndsAQuestionSoonHoweverLongItsReviewTakes` and `theCountFollowsRelinksThatNoSweepSees`. Both failed before.
