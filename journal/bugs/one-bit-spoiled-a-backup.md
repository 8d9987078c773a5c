# One bad bit in the catalog made a whole backup useless

**Found by** an independent tester (a model).

**How it showed.** Every command named `catalog` and stopped, although all other files were whole.

**Cause.** There was one copy.

**Fix.** There are two, and both are durable before anything is reported or deleted. The backup mends either.

**Other options.** Keeping the previous catalog costs no fsync, but lacks TIDs that were reported, and may list deleted files.

**Cost.** Two more fsyncs for each step.

**Test.** `BackupProofsTest.aDamagedCatalogIsNamedAndItsCopyTakesItsPlace`.
