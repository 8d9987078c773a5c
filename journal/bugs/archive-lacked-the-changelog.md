# The release archive lacked the upgrade steps

- **Found by** an independent tester (a model).
- **How it showed.** `CHANGELOG.md` was not in it.
- **Cause.** The launcher lists what it packs, and the file was newer than the list.
- **Fix.** It is packed.
- **Test.** `ReleaseTest.theUpgradeStepsAreInTheArchive`.
