# `explain` called a dangling id reachable

**Found by** an independent tester (a model).

**How it showed.** After an import with a dangling reference, `versions` said `ABSENT` and `explain` said "reachable from the root".

**Cause.** A build makes a row for an id that has only referrers, and nothing in the row tells it from an empty object's.

**Fix.** Imports [store no such reference](import-stores-dangling-references.md) any more. For databases that have one, the index says when a row has no bytes and no references, and only then the gateway asks a store.

**Other options.** Marking the row changes the index's format, and mends no index that is already built. Asking a store each time makes every `explain` wait while the stores are down.

**Cost.** For an empty object with no references, `explain` is `UNAVAILABLE` while its partition has no store.

**Test.** `DanglingReferenceTest.theMissingObjectIsExplainedAsAbsent`.
