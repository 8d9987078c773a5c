# The migration checked its copy against the iterator that made it

**How we knew.** An independent tester (a model) flipped a bit in a replaced record behind ZEO. The old site was whole, `--finish` exited with 0, and 50 documents had gone back to an earlier revision.
In another run, a blob's file was completed after a round had verified it, and the cluster kept the short one.

**Cause.** FileStorage's iterator ends a transaction quietly at a bad header. The verifying pass used the same iterator, so it agreed. And whatever had been verified once was never read again.

**Fix.** `FinalCheck` runs in each `--finish`, after the last commit. It walks from the root with `load`, `loadBlob` and ZODB's `referencesf`, and then goes through the storage's own list of oids. It uses nothing that the rounds have noted.
An object that differs is copied from that reading, and compared with another.

**Not chosen.** Only refusing would leave no way on, although the site can read everything. Comparing only serials or sizes would miss a blob's content.

**Cost.** The site is down for one reading of both databases, with their blobs. Before, it was down only for the last changes, which took 1.6 s for a Plone site of 97,000 objects. The new time was not measured.
The check also holds a FileStorage's index in memory, as the site does. Without `--release` it reads each record twice, since `record_iternext` is the only list of oids.

**Trap.** `record_iternext` raises `POSKeyError` at an undone creation. If that is the last oid, the next call raises a `ValueError`, which ZEO wraps in another class. The first version missed the wrapping.

**Test.** `test_what_the_iterator_skips_and_a_blob_that_grew_are_copied`.
