# `explain` calls a dangling id reachable (open)

- **Found by** an independent tester (a model).
- **How it shows.** After an import with a dangling reference, `versions` says `ABSENT` and `explain` says "reachable from the root".
- **Cause.** A build makes a row for an id that has only referrers, and nothing in the row tells it from an empty object's.
- **Not yet tried.** Marking such a row changes the index's format. Asking a store would make every `explain` wait while the stores are down. The better cure is that imports store no dangling reference.
- **Test.** `DanglingReferenceTest.theMissingObjectIsExplainedAsAbsent`, expected to fail.
