# `restore-subtree` grafted from another database's backup

**Found by** an independent tester (a model).

**How it showed.** Given the wrong folder, it linked a foreign draft to this database's payroll, and exited 0.

**Cause.** Nothing compared the folder with the database, and the operator's API did not name the database.

**Fix.** The status has `founded`, and a catalog with another is refused.

**Other options.** Recording each ancestor in the ledger would need no flag, but clusters that were restored before have no such record.

**Cost.** A restored cluster is another database, so taking from its ancestor's backup now needs `--restored-from-it`.

**Test.** `SubtreeRestoreTest.anInterruptedRestoreIsFinishedAtItsOwnTidAndAnotherDatabasesSubtreeIsRefused`.
