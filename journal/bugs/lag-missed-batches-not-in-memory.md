# The reclaim lag missed the releases that were not in memory

- **Found by** the simulator, seeds 340 and 576. It came with [the bound on the dead rows' queue](marks-and-queues-had-no-bound.md), and was never released.
- **How it showed.** An orphan had been overdue for 18.8 s, and the status showed 13.5 s.
- **Cause.** The lag took the earliest due time among the batches in memory, which are the first that were reclaimed. A set that was reclaimed later can have been due sooner.
- **Fix.** The queue remembers the lowest due TID among the others.
- **Cost.** A copy that does not lead keeps that TID until it next reads the queue, so its own figure can be too high.
- **Tests.** Both seeds failed before the fix, and pass with only that change. `DeadRowsTest.itKnowsOfALaterBatchThatWasDueSooner` covers the queue, but not the purger's use of it.
