# An import that did not fit took every store's last byte

- **Found by** an independent tester (a model).
- **How it showed.** All three stores stopped at zero bytes, and each start spent some of their ballast.
- **Cause.** Imported objects pass the ledger by, and nothing else asked for room.
- **Fix.** A store claims twice a batch's size until it is saved, and leaves what a replay of the log leaves. The import goes on without one store that refuses. If two do, it fails after a minute, names one, and can be run again.
- **Limit.** A batch of tiny objects takes more than twice its size, which only the space that is left covers.
- **Test.** Both cases of `TransferStoriesTest.anImportThatDoesNotFitLeavesItsStoresRunning` failed before.
