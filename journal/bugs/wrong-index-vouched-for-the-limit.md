# A wrong index vouched for the sweep limit

**Found by** an independent tester (a model), in 0.5.0, on real processes. Another bug made the judge miss a detach of 8,001 objects, under a sweep limit of 5,000. The audit found them and had the index rebuilt. After `resume` they went with no approval.

**Cause.** A build counts the due orphans of no known commit as the largest detach that the judge has seen, if the judge has passed all their commits. So many small detaches need no approval. That trusted the very index that had been found wrong.

**Fix.** While a fault stands against the index, the leader tells each build that its commits were not judged. Those orphans then count as one detach that may have been of any size, as after a judge that was a whole window behind.

| option | why not |
| --- | --- |
| Compare only their number with the limit | A wrong index may have found a part of a detach, and reclaimed that unasked |
| A new field that says why | It could not be sent before the upgrade is finalized |

**Cost.** After any index fault, such orphans wait for an approval, even if they are few.

**Test.** `AuditStoriesTest` forges a verdict that misses a detach of 21 objects under a limit of 10. They were reclaimed before.
