# A blob in a snapshot past the window was called missing

- **Found by** an independent tester (a model), by reading. Our test confirmed it on real processes.
- **How it showed.** A transaction outlasted the window, and opened a blob that had since been rewritten and trimmed from its cache. It got `POSKeyError`, which says that the database is damaged and which Zope does not retry. The manual promises a `ReadConflictError`.
- **Cause.** `loadBlob` finds its record by serial, and an erased version looked like one that never existed.
- **Fix.** Before it says so, it asks whether the transaction's snapshot can still be read.
- **Test.** `test_a_blob_of_a_snapshot_past_the_window_is_a_conflict` failed without the fix.
