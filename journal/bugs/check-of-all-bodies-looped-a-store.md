# One damaged byte put a store in a crash loop

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After 520 edits of a wide folder, one flipped bit in another body started a check of all bodies. The store ran out of
heap, and again at each start, since the check is durable.

**Cause.** The scrub decoded the lists of 512 old versions to get at their bodies.

**Fix.** It decodes none. It also takes a turn for its bodies, since every partition could hold one of 32 MiB at the same time. See [the
rule](../charging-memory-in-the-stores.md).

**Test.** `MemoryTest.aCheckOfAllBodiesDecodesNoLists`.
