# An upgrade was finalized while a member was down

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** One ledger member ran the old program and had been frozen for five minutes. `upgrade --finalize` exited 0, and the member exited when it woke.
- **Cause.** The check went through the topology's nodes, from which a long-silent node is dropped. It stays a member.
- **Fix.** The check goes through the list of members too.
- **Test.** `ZoneStoriesTest.anUpgradeIsNotFinalizedWhileAMemberHasLongBeenSilent` failed before.

The same tester found that `up --ledgers 3` before finalizing wrote a layout that 0.4.0 misread. The way back now leads only to 0.5.0, which knows that field, so nothing was changed for it.
