# 400 small commits stopped every store

**Found by.** An independent tester (a model), on real processes.

**How it showed.** 400 clients each sent 100 bytes to empty a folder of a million entries, with a stale version. All stores ran out of heap,
and on a second look a gateway did too.

**Cause.** A store built the old list for each validation, twice for a refusal, outside any turn for memory. The gateway weighed only what a
commit writes.

**Fix.** A store is told the expected versions, leaves out the lists of others, and charges the rest. A gateway takes memory for a guess at
what a commit replaces, and starts again with eight times as much if the stores have more (`ReplacedRefs`). Large guesses queue apart from
small ones. See [the rule](../charging-memory-in-the-stores.md).

**Options.** Leaving out stale lists alone passes the first case, but not many commits that each empty another wide folder.

**Cost.** `Inspect` has a new field. A commit that takes many references out of a list is validated up to five times; one that keeps its
length, once.

**Test.** `MemoryTest.aCommitWithAStaleVersionGetsNoReferencesAndAnotherWaitsForMemory`, `MemoryStoriesTest` and `WideObjectsTest`.
