# Building the index stopped the stores

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An import of 500,000 documents with 100 references each, or a rebuild over 64 folders of a million entries, ran the
stores out of heap.

**Cause.** Every partition gathered a slice of up to 10M references at once, and held it in four forms until the collectors had it.

**Fix.** A slice ends at 262,144 references, and holds a turn for memory until it is delivered. A call that has waited 20 s for its turn
returns an empty slice, so a long queue cannot time the build out. Steps of audits take turns too. On the collectors, the steps of a new
copy take turns, and a wide list stays in the scratch file until its row is written. See [the rule](../charging-memory-in-the-stores.md).

**Options.** Charging a slice for what it turns out to hold needs a turn that grows, and two of those can wait for each other.

**Cost.** A slice is charged for the worst case, 93 MiB. So a store sends one at a time below a `memory-mib` of about 2,900, and five at
8,192. What that does to the time of a build has not been measured.

**Test.** `MemoryStoriesTest` and `IndexBuilderTest`.
