# A backup deleted every key that began with `catalog`

**Found by** an independent tester (a model).

**How it showed.** With one backup in `s3://backups` and another in `s3://backups/catalog-db`, the first lost its file `catalog`. At its next write it deleted all of the second, and exited 0.

**Cause.** A storage's only way to delete was by prefix. It was convenient, since one call took a file, its copy and their drafts. Five callers meant single files by it.

**Fix.** That call is gone. `Storage.deleteFiles` takes only files that are directly in one folder, chosen by their whole names. `deleteFolder` is for the folders that the backup has named with a random key. Refusing a backup inside another's place lost as an option: it would not protect files that are no backup's.

**Cost.** None in calls, since all old generations of the catalog now go in one. A bucket's folder is listed whole before it is deleted.

**Tests.** `aBackupDeletesNothingThatItDidNotWrite`, in `BackupFolderTest` and in `BucketStorageTest`.
