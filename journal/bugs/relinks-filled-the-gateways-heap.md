# Many relinks under one wide parent stopped a gateway

- **Found by** an independent tester (a model).
- **How it showed.** A script linked 200 objects back under a folder of 900,000 references, all at once.
- **Cause.** Each relink read and rebuilt its parent outside every bound on memory.
- **Fix.** A relink waits for a turn as the largest read does. Those that wait over 2 s are `UNAVAILABLE`, and the commands and the Java client repeat them. On a small gateway relinks therefore go one at a time.
- **Test.** `LargeRepliesTest.relinksReadTheirParentsOnlyWhileThereIsMemoryForThem`.
