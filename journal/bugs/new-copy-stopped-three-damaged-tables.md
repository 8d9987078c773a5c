# A new copy kept stopping three damaged tables, and never finished

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Each store's table of a partition had a different bad block. Once a store was added, 9 of 14 reads of an intact object took over 1 s, and the new copy never finished.
- **Cause.** One page of objects spanned all three blocks. Each peer that was asked for it met its damage, and stopped for 3 s to look for a sound peer.
- **Fix.** A copy that already knows of damage halves the page until it is sound, and refuses if the first row is not. Another peer then goes on from there. Exports and backups use the same calls. `HeaderPage.walk` no longer reads the row after its last.
- **Not chosen.** Shrinking the page in the asker: each try would still stop a peer. Never stopping: the first stop is what marks the copy and begins its replacement.
- **Measured.** With the tester's script, none of 56 reads took over 1 s, and the status ended without a blocker.
- **Cost.** A page that meets damage is looked up again, once for each halving.
- **Not covered.** A client's read of a damaged row, and damage in the maps of the files, still stop the copy for 3 s. So did [the routine check of bodies](three-damaged-tables-never-mended.md).
- **Test.** `CopyStoriesTest.tablesThatAreDamagedInDifferentRowsFillANewCopyAndGoOnServing`. The simulated table can now be damaged in single rows.
