# An export that met an import wrote a part of it as the whole

**Found by.** An independent tester (a model).

**How it showed.** The export exited 0 with 36,563 of 400,401 objects, under a valid digest.

**Cause.** Only the export's marker was refused during an import, and that comes after the objects are read. It was repeated until the import had ended.

**Fix.** The ledger remembers where the last import ended. An export waits for one to end before it reads, and at its own end verifies that none lies after its
first position.

**Options and costs.** [histories.md](../histories.md) has the options that were weighed, and the costs.

**Test.** `TransferStoriesTest.anExportThatBeginsDuringAnImportWaitsForAllOfIt` and `anExportFailsIfAnImportComesBetweenItsReads`.
