# A store that had copied a large transaction pruned it 100 times slower

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A store that was away during three transactions of two million writes needed 869 s to prune their old versions. Its peers took 10 s.
- **Cause.** Copied versions are queued by TID and id, and the queue remembered only the oldest TID. Each step of 256 versions therefore scanned, twice, past all of that commit's rows that it had already deleted.
- **Fix.** `VersionQueue` remembers the id too.
- **Test.** `VersionQueueTest` counts the deleted rows that scans pass: 400,000 before for 2,000 versions, and at most 2,000 now.
