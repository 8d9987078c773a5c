# An import stores the dangling references of an export (open)

- **Found by** a model, by reading the code.
- **How it shows.** An export with a right digest is loaded though it refers to objects that it lacks. The new database has those dangling references.
- **Cause.** `ImportFile` refuses them only in a file without a digest. That was [a choice](../import-safety.md): a database that has lost an object needs its backup most.
- **Not yet tried.** Refusing such a file unless the operator says what becomes of those references. `ImportFileTest.whateverIsExportedIsTaken` asserts today's choice, and must change with it.
- **Test.** `ImportFileTest.anExportWithADanglingReferenceIsRefusedThoughItsDigestIsRight`, expected to fail.
