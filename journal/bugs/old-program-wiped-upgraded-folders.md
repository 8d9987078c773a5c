# Starting 0.1.0 once on upgraded folders destroyed the ledger

- **Found by** an independent tester (a model).
- **How it showed.** Each member deleted its state before it printed the expected refusal. The old `salvage` cut the write-ahead log of every store table, so that no release could read them.
- **Cause.** `node.json` stayed at format 1, and it is the only version that 0.1.0 checks before it opens RocksDB. Newer tables hold merge records, which RocksDB without a merge operator takes for a torn tail.
- **Fix.** A node durably raises its label to format 2 before it opens anything. Both earlier releases refuse that by name. The refusal no longer suggests an empty folder. A folder that only `fd991a4` has upgraded cannot be protected until this release has started in it.
- **Test.** `OlderReleasesTest` builds both earlier releases, runs their `node` and `salvage` on upgraded folders, and compares every file. Without the fix, 0.1.0 changed the files.
