# After a rebuild, an approval took a larger detach that nobody was asked about

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A question about 1,500 objects stood. One of them linked to a live project of 9,000, which a second commit then dropped. After `rebuild`, approving the first took all 10,500.
- **Cause.** A new index knows of no drops, so the build's TID looked like an edit inside the set of the earlier question, and all that this reached was left to that question. Its count was never renewed.
- **Fix.** Earlier questions cover only as many objects as they name. If what lies below a commit's tops exceeds their counts by more than the limit, the commit is asked about, with all of it.
- **What it costs.** One more walk down the set in that case. The new question's tops may include the old one's, and then neither part goes until both are approved.
- **Test.** `SweepQuestionStoriesTest.aRebuildDoesNotWidenAnApproval`.
