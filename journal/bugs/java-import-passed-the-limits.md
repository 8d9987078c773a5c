# The Java `Import` took objects past the limits

**Found by** an independent tester (a model).

**How it showed.** A body of 33 MiB was loaded, and `import` then refused every export of that database. A negative id made `finish` fail after a minute.

**Cause.** Only the check of a file knew the limits.

**Fix.** `ImportLimits` serves both. A restore from a backup does not apply them, since that would make a database which already has such an object unrestorable.

**Test.** `BackupTest.aProgramCannotImportWhatNoExportCouldBringBack`.
