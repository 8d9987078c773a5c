# A backup on a full disk could not delete what had expired

**Found by** an independent tester (a model).

**How it showed.** Every run failed on `catalog.partial`, whatever `--keep` said.

**Cause.** Expiry must write a catalog first, and the log's thread failed before it anyway.

**Fix.** A run that finds under 1 MiB free expires before it writes anything else. If the catalog does not fit, its copy is deleted to make room.

**Cost.** The log waits while the new oldest base is read back. A full folder of format 1 has no copy to give up.

**Test.** `BackupFolderTest.expiryGoesThroughWhenTheCatalogsCopyCannotBeWritten` has the write that fails. A really full disk needs root, so the suite has none.
