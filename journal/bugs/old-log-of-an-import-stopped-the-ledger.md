# Reading the log of an import stopped a ledger member

- **Found by** an independent tester (a model), once.
- **How it showed.** After an import with 4.2 billion reclaimed ids, a member ran out of heap at a restart. It repeated on real processes with a `memory-mib` of 768, when a collector was down during the import and then asked for that log.
- **Cause.** The old log is read in stretches of 2 MiB, and archived in pages of 4 MiB, counted as encoded. A million consecutive ids take under 1 KB there, and 256 KB once decoded. So one stretch took about 700 MB.
- **Fix.** A batch counts as its sets' size in memory, if that is more (`Batch.setBytes`). That bounds stretches, the archive's pages and a state's copy. The tail now weighs `Spare` records too.
- **Options.** Keeping runs as runs in `IdSet` would change the most used structure for one rare shape.
- **Cost.** Such a log is archived in more and smaller pages.
- **Test.** `RetainedLogTest`. On real processes, the same steps now pass three restarts.
