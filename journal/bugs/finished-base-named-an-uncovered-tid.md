# A finished base named a TID that the backup did not cover

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** "A base is done. It restores the TIDs from X on" was followed by a gap that held X. The catalog and `restore` were right.
- **Cause.** The note gave the TID from which the scan is whole. That is covered only if the log gets there without a gap.
- **Fix.** The note gives the catalog's coverage, or says that there is none yet.
- **Test.** `BackupFolderTest.aBaseThatIsDoneClaimsNoTidBeforeTheLogHasIt`. It checks the new sentence, and so could not be run on the old code.
