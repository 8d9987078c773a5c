# Until an upgrade was finalized, a refused undo or relink was called forgotten

- **Found by** an independent tester (a model), on real processes. No release had it.
- **How it showed.** On a database of version 4 that was imported or over ten minutes old, every refusal became `UNAVAILABLE`, "it is not known whether this request has committed". The operator never saw the reason or the advice.
- **Cause.** A rescue aborts its request id before it refuses. Below version 5 an abort carries no date, and the ledger doubts every undated abort once it has forgotten any id.
- **Fix.** The gateway knows the date. Below version 5 it gives the real refusal if the date is under eight minutes old, and after the founding and the last forced recovery. The ledger has barred the id in any case, and would remember its commit.
- **Options.** Leaving out the abort would let a late copy commit after the refusal. A ledger of 0.3.0 cannot read an abort with a date.
- **Cost.** Two more questions to the leader for each refusal, until the upgrade is finalized.
- **Test.** `NewerFormatsTest.aRefusedUndoSaysWhyBeforeTheUpgradeIsFinalized`. The simulator runs only the newest version.
