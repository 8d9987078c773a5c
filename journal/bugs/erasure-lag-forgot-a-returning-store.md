# The erasure lag began again when a store came back

- **Found by** an independent tester (a model): a restarting store held bodies for 10 to 12 s while `erasureLagMs` said 5 s. The simulator then showed 0 for a store that had been away for two minutes, and 4 s for one that had been away for 400 s.
- **Cause.** The leader forgot a store's copies while it was down, and counted only those that a heartbeat named. One that was not yet open counted for nothing. One that was being replaced, or had moved away, counted from the store's return.
- **Fix.** The leader keeps the place of every placed copy, and counts it whenever the store is up. A new leader goes by how long the store has been down. The heartbeat also says when the oldest files were saved that no replica speaks for, which covers a store that the ledger has forgotten.
- **Cost.** One more number in the heartbeat. A store that returns with an empty disk counts from when it stopped, until its new copies have begun.
- **Tests.** `HealthStoriesTest`: `theErasureLagCountsAStoreThatIsBackAndHasYetToOpenItsCopies` and the one after it.

## A store that returns with an old disk

Another independent tester (a model) saw 31 s for a true 149 s. The simulator then showed 1 s for 150 s. There were two causes.

- The leader went by what the store had said before it stopped, which was about another disk. Nothing told this disk's age until a table was open.
- A store forgot its files' age as soon as the copy had opened. A copy that is behind the log stops again at once, usually between two heartbeats, so the leader never heard either figure.

`Membership` now keeps each partition's last known place, and reports it whenever no replica speaks for those files. `ErasureNote` puts the least of them in a file's name every ten seconds, so the first heartbeat already has it.

| option | verdict |
| --- | --- |
| No heartbeat until the tables are open | A store whose disk is slow, or whose table is damaged, would hold bodies and not count |
| The leader takes an unopened copy to be as old as the database | Every restart would raise the alert |

- **Cost.** A store creates and deletes an empty file every ten seconds. Until its tables are open, the figure can be ten seconds too low. A disk from before an upgrade was finalized has no note.
- **The fix caused a bug,** which another independent tester (a model) found. A store that went back to 0.3.0 kept a stale note, and raised the alert at its next upgrade. It is now written only from cluster version 5 on, and `noNoteIsLeftThatTheOlderProgramWouldLetGrowStale` failed before.
- **Test.** `ErasureLagStoriesTest.aStoreThatReturnsWithAnOldDiskCountsFromThatDisksAge` failed before, with the tables open and unopened.

## Elections restarted the log's wait

The same tester saw the lag reach 200 s with one store down. The figure was true: the log keeps its bodies for a minute for such a store, and each new leader began that minute again.
`Truncation` now counts the absence in earlier terms too. `electionsDoNotRestartTheLogsWaitForAStoreThatIsDown` showed 158 s before. A member that has itself restarted still counts from its last save, and the wait still ends after seven minutes.
