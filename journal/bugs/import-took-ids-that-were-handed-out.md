# An import took ids that clients already held

**Found by** an independent tester (a model).

**How it showed.** An application asked for ids before the import, and committed nothing. Afterwards its `create` met conflicts, and `newId` with `write` replaced an imported object in silence.

**Cause.** An import asked only for a database without commits.

**Fix.** The ledger remembers that it has given a client ids, and then refuses an import. Ids that a restarted ledger skips do not count. `up` used to take an id to see whether the ledger commits. It now reads the root's version, which needs a leader that has committed a record and still has its majority.

**Other options.** Refusing only a file that uses those ids: nearly every export does, and the Java `Import` knows its ids only at the end.

**Cost.** An application that is started before the import spoils the new cluster. The saved state of an earlier release does not say whether it gave ids, and counts as not having done so.

**Tests.** `TransferStoriesTest.aDatabaseThatHasHandedOutIdsRefusesAnImportAlsoAfterARestart` and `idsThatARestartedLedgerHasSkippedDoNotStopAnImport`.
