# Harmless undos were refused until an upgrade was finalized

- **Found by** the simulator, whose oracle then excused two refusals by their wording.
- **How it showed.** At cluster version 4, the undo of a commit that had linked an orphan was refused, since the orphan "may have lost its other paths".
- **Cause.** The request that asks the ledger about later drops is new in version 5.
- **Fix.** Release 0.3.0 gives the same answer to a relink, before it looks at whether the commit is still valid. So the gateway sends an empty relink that is out of date.
  Putting the watch on the undo's own commit was rejected: the plan would then promise an undo that is refused.
- **Test.** `UpgradeOutcomeStoriesTest.anUndoThatOnlyPutsAnOrphanBackInTheTrashIsMade`, which was expected to fail. The oracle has lost that excuse.

## What is left

That answer names objects, and not their parents. So an undo of links is refused if some parent has dropped one of its objects since, and the stores can no longer show that it was another parent.
That takes a commit past its window, or over 200 later writes of its parents. A gateway cannot tell this from a later delete, which the undo must not take back, and 0.3.0 has no message that would tell it. `relink` works, and so does the undo after finalizing.
The oracle now accepts this refusal only if each object that it names really was dropped again. `anUndoOfLinksIsMadeThoughAnotherParentHasDroppedItsObject` is expected to fail.

**Since 0.4.0.** [Cluster version 4 no longer runs](../dropping-cluster-version-4.md), so what happened only before finalizing is gone, with its tests.
