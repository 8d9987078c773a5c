# A backup stuck on a full bucket, and ended at a locked file or a cut answer

**Found by** independent testers (models).

**A full bucket** answers 507, which was an outage, so the backup repeated one write for ever and expired nothing. That answer and a quota's are now a `BadFile`, as on a full disk. That alone is not enough: a folder makes room for a smaller catalog by deleting its copy, but a full MinIO takes no write at all. So as a last resort `BackupFolder.makeRoom` deletes the expired files before it writes the catalog, once the next base has been read back. Until that write succeeds, the catalog lists TIDs that have expired and are gone. A full bucket's test of `If-None-Match` waits until there is room.

**A file under a legal hold** ended every run at its expiry, and kept later bases too. In a folder or a bucket, `Deletions` now notes the failure once, and the rest goes on. `--once` still exits with 1. The status does not show it, which would need a new field in the backup's report. `BackupProofsTest.theStatusShowsAnExpiredFileThatCannotBeDeleted` is expected to fail.

**An answer that broke off after its headers** made the library throw an `UncheckedIOException`, which is now an outage like the others. A 501 no longer is one, since it never passes.

**Tests.** `BucketFaultsTest`, and `BackupFolderTest.aStretchThatCannotBeDeletedStopsOnlyItsOwnExpiry`.
