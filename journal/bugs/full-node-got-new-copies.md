# The planner gave new copies to a node whose disk was full

- **Found by** an independent tester (a model), by reading, and shown in a unit test.
- **How it showed.** A full node with few partitions was the first choice for a drain or a repair. The copy could never finish, though other nodes had room, and a full store with a partition stops all commits that grow.
- **Cause.** `Spread` knew only racks and loads.
- **Fix.** A full node comes last, and takes no arrival. Founding a database and replacing a lost index may still use one, if there is no other.
- **Not covered** was a newcomer that fills up during its copy: see [a small store stopped commits](small-store-stopped-commits.md).
- **Test.** `PlannerTest.aFullNodeGetsNoCopyUntilItHasRoom`.
