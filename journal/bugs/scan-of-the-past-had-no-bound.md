# A scan of the past had no bound

- **Found by** a rebuild of the index after two transactions of two million writes.
- **How it showed.** The build began again and again, because the store did not answer `GetUnmarked` in 20 s.
- **Cause.** A build scans the stores as they were one window ago. A step counted only the objects that existed then, so one step looked up the old versions of all that came later.
- **Fix.** Those count too.
- **Test.** `SnapshotTest.aScanOfThePastCountsTheObjectsThatCameLater` failed first.
