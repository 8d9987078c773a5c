# `transact` failed because an object that it only read had gone

**Found by** a model, by reading the code.

**How it showed.** The work read an orphan, which was reclaimed before the commit. `transact` threw `RECLAIMED`, although the same work succeeds on a newer snapshot.

**Cause.** The refusal of a check was not taken for an outdated snapshot.

**Fix.** If `RECLAIMED` names an object that was only checked, it counts as a conflict, and the work runs again. A write to a reclaimed object fails as before.

**Test.** `ClientTest.aTransactionRunsAgainIfSomethingThatItOnlyReadHasBeenReclaimed`.
