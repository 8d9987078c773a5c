# Prepared transactions that only checked many objects killed the ledger

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** With 90 transactions of 390,000 checks each prepared at once, members of 256 MiB ran out of heap one after another, and again after each restart.
- **Cause.** Every member held each validated part's checked ids, at 8 bytes each. The bound on validated parts counted only their graphs.
- **Fix.** Nobody holds those lists. They are in the part's row, and only a new leader needs them, to take the locks over, so it reads them there. The leader has the ids once, in the locks, which are charged. A validation that is not yet saved now counts toward the same bound as a staged part.

| option | why not |
| --- | --- |
| Charge the lists to the graphs' room | Right, but only 7 such transactions could then be prepared at once, for memory that nothing uses |
| Keep each part's checks as a set | Small for consecutive ids, but 16 bytes an id if the parts interleave |

**A first version** kept a second set of the checked ids, for the sweeps, and so admitted 72 of the 90 at once. No node died, but the other 18 had to wait. The sweeps now look at the locks.

**Cost.** After a conflict, a prepare that has checks of its own has every part with checks validated again, since the leader no longer knows which part has which. A checked orphan is kept from the moment that it is locked, a little sooner than before.

**Tests.** `StagedPartsTest.aMemberDoesNotHoldTheIdsThatAPartChecked` failed before. `SharedAllowanceStoriesTest.aNewLeaderLocksWhatThePartsOfAPreparedTransactionChecked` and `LargeTransactionStoriesTest.soIsWhatAPartChecks` guard what the lists were for.
