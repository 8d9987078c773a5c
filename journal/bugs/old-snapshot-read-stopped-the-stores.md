# One read at an old snapshot stopped every store

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One `versions` call for a folder of a million entries, 48 edits back, ran all three stores out of heap.

**Cause.** `OldVersions.at` decoded every splice up to the next whole list, and applied them afterwards. Whole lists come by chance, so the
chain has no bound. It did so outside any turn for memory, and for callers that wanted no references.

**Fix.** Finding a version reads one row and decodes no list. `OldRefs` goes through the chain oldest first and copies only what is still
missing, so it holds the result and one splice, and often stops early. See [the rule](../charging-memory-in-the-stores.md).

**Options.** Keeping more versions whole would not help rows that are already stored. Applying the splices newest first needs the whole
chain read twice, and a copy of the list for each.

**Cost.** A wide row is fetched twice: to measure it, and to decode it.

**Test.** `MemoryTest`, which counts the bytes allocated, and `WideObjectsTest`.
