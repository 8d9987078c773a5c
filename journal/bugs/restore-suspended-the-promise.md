# A restore with no orphans suspended the promise for a window

- **Found by** an independent tester (a model) who followed the manual's restore. With a window of three days, the status said "suspended" and `winnow_promise_kept` was 0 for those three days.
- **Cause.** The ledger knew only that a build had started at a TID above the floor. It did not know whether that had put off any orphan.
- **Fix.** The first verdict of a build lists its old garbage. If that list is empty, the ledger notes so, and the promise stands once the build has ended. This changes derived state, so it waits for cluster version 6.
- **Not chosen.** Never calling an import a suspension: its orphans do wait a whole new window, however old they were.
- **Left.** If an application links all the imported orphans again, the status still says "suspended" until their window ends. That errs on the cautious side.
- **Test.** `TransferStoriesTest.anImportStartsWindowsAgainOnlyIfItHasOrphans`, which failed before.
