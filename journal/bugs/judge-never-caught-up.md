# A judge that was behind never caught up

**Found by** a run of 0.4.0 on 64 machines, at 4,000 commits a second. After a detach of 50 million objects the judge gave no verdict for 19 minutes, nor after a restart. No ordinary orphan was reclaimed meanwhile.

**Cause.** A row was read as of a batch by undoing all its later changes. The shared assets lay in one partition, and changed all the time. Once their sums outgrew their cache, every read passed its two seconds, the batch failed, and the backlog grew.
With 64 partitions or fewer, the first batch also spanned the whole backlog. `Marks` kept an entry for every object that a verdict had changed and a later commit had used.

**Fix.** [A bounded epoch, and entries](../epochs-and-entries.md). A batch ends with the shortest epoch. `Marks` forgets its objects beyond a limit, and then doubts all changes through their last use.

**Tests.** `HubBacklogCostTest` failed before: the same 300 commits took eight times the work in a backlog that was six times as long. `PastTest` counts the cost of one read at two backlogs, and compares random histories with a copy of the graph at each commit.
Those have restarts, and verdicts that remove pages as 0.4.0 does. `JudgeHistoriesTest` draws epochs of one commit and of a few, and has histories that overtake a long walk.
