# A backup could date a longer window too late

- **Found by** an independent tester (a model), by reading. No release had this bug.
- **Cause.** A step read the safeguards, and then the end of the log. A commit between the two counted as having the old safeguards, even if it followed a change. `restore --at` that TID would have set the shorter window.
- **Fix.** `DatedSafeguards` reads the log's end before and after. Between the two, a restore takes the safer of both settings.
- **Cost.** One more small call to the ledger in each step.
- **Test.** `BackupProofsTest.aWindowThatIsLengthenedJustAfterItWasReadIsNotTakenForUnchanged`, which failed with the old order.
