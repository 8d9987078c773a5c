# A store with too small a disk stopped commits on a roomy cluster

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The added store took copies until it was full. It then gave up and began its unfinished copies about twice a second, "disk is full" came and went, and commits that grow were refused until it was drained.
- **Cause.** `Spread` evened the numbers of copies, and looked at a disk only once it was full. It never called a move off, and never moved a copy away for room.
- **Fix.** `Room` counts a store's free reserves, with the copies that are arriving. No store gets a copy that would fill it, and evenness never leaves a newcomer less room than the leaver has. A store under two reserves hands copies to those with two more. A full newcomer that does not serve no longer counts as wanted. As before, no holder goes until three that stay are caught up.
- **Not chosen.** Only calling the move off: the store stays at the edge, and the next commits fill it. A fixed threshold: nodes that share one cramped disk would never be evened. Remembering which stores were too small: an election forgets it.
- **Measured.** On real processes, a store with 130 MiB free of 600 took 29 of 64 partitions. With 40 MiB left it went down to 19 within 6 s. No commit was refused.
- **Cost.** Stores with unequal disks hold unequal numbers of copies. The planner runs a full round each time while a store has under three reserves free.
- **Not covered.** A copy's size is guessed from bodies and headers, without references. What followed from that is in [placement-by-room-regressions](placement-by-room-regressions.md). A store that is the only one in its rack, of three, keeps its copies. Collectors are still placed by number alone.
- **Tests.** `SmallStoreStoriesTest`. All three failed without the fix.
