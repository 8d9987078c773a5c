# Part of an approved detach was asked about again

- **Found by** an independent tester (a model), on real processes in plain use, just after a7ef24c3. The third cause is older, and the story for the second found it.
- **How it showed.** Under a limit of 100, `sweep approve` freed 2 of about 400 objects. A new question named a commit that had orphaned nothing. Nothing was lost.
- **Cause.** What a sweep leaves to the release comes back with no commit. If it is past the limit, it is asked about under its last use.

| what left a part to the release | fix |
| --- | --- |
| A save inside the set, 20 s after the detach, gave a folder [another age](old-orphans-dated-new-sets.md) | A set stays whole if it is past the limit, holds a question's top, or its job's commit has a question or an approval |
| [The bound](count-slowed-everyday-sweeps.md) skipped approved commits, so a quick sweep went on without a shared ring that it could not decide | Such a sweep takes the exact count, which hands it to a thorough sweep |
| The documents that shared the ring lay in several partitions. An approved commit's search is not widened, and each sweep took only its own | A set with no commit goes under an approved commit if that is its due TID, which the release passes on |

| option | built | why not |
| --- | --- | --- |
| No bound and no ages while any approval exists | no | The last 256 approvals are kept, so one approval would slow all later sweeps |
| Widen the search of an approved commit too | no | Each of its jobs would search the whole set, and there was no time to measure that |
| A release passes on the commit | no | It would mend all three, but adds a field to the records and the rows |

- **What it costs.** The sweeps of an approved commit run as they did before the bound, and may mix ages. Not measured.
- **Tests.** `ApprovalStoriesTest`. All five cases fail on a7ef24c3, and the two of the third cause also before it.
- **Still open,** by reading: in the third case, a shared part that was used after the detach has a later due TID, and may need a second approval.
