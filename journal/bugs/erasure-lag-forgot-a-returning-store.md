# The erasure lag began again when a store came back

- **Found by** an independent tester (a model): a restarting store held bodies for 10 to 12 s while `erasureLagMs` said 5 s. The simulator then showed 0 for a store that had been away for two minutes, and 4 s for one that had been away for 400 s.
- **Cause.** The leader forgot a store's copies while it was down, and counted only those that a heartbeat named. One that was not yet open counted for nothing. One that was being replaced, or had moved away, counted from the store's return.
- **Fix.** The leader keeps the place of every placed copy, and counts it whenever the store is up. A new leader goes by how long the store has been down. The heartbeat also says when the oldest files were saved that no replica speaks for, which covers a store that the ledger has forgotten.
- **Cost.** One more number in the heartbeat. A store that returns with an empty disk counts from when it stopped, until its new copies have begun.
- **Limit.** A forgotten store's files count only once it has opened their table, and from their last save, which leaves out any lag that it had then.
- **Tests.** `HealthStoriesTest`: `theErasureLagCountsAStoreThatIsBackAndHasYetToOpenItsCopies` and the one after it.
