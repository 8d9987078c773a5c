# An undo of links took the save of a wide list for a delete

- **Found by** an independent tester (a model), on real processes. No release had it.
- **How it showed.** Before an upgrade was finalized, a commit dropped 50 documents from a folder of 12,000, and a later one saved the list. `undo --links-only` was refused. After the finalizing it blamed deletes that never were, and with `--skip-conflicts` it succeeded and put nothing back.
- **Cause.** Below version 5 the ledger does not note what a wide save dropped, and answers that it may have dropped anything. The undo took that for a fact.
- **Fix.** The ledger's answer says which drops are certain. For the others, and before the finalizing, `StoredDrops` reads what each later version of the parents dropped.
- **Limit.** The stores cannot tell once those versions have left the window, and are asked about 200 commits at most. The undo then says that it is not known. After the finalizing, `--skip-conflicts` leaves out only the certain ones, since an object in doubt is better kept.
- **Options.** Noting more at version 4 would make the members' tables differ from those of 0.3.0, and does not help with its commits. Ignoring such saves would take back real deletes unasked.
- **Cost.** Several round trips for each later commit to the parents, in those cases only. It was not timed.
- **Test.** `UndoInAnUpgradeTest`.

## The same for a drop from another parent

Seed 1000099 found it. Of a commit before the finalizing, the ledger notes which objects it rewrote and which it dropped, but not which lost which. One that saved the parent, and dropped the object elsewhere, was taken for a certain delete.
Such a drop is now only possible, so the stores are asked. A first fix still called it a delete if they could not tell, which an independent tester (a model) showed after 205 saves.
`UndoAcrossAnUpgradeStoriesTest` has a story for each, which failed before its fix.
