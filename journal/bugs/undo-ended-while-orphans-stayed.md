# A detach could not be undone, though its orphans were still kept

- **Found by** independent testers (models), on real processes. The case of the hold was first read in the code.
- **How it showed.** `undo` gave `SNAPSHOT_TOO_OLD` in three cases:
  - after a pause, a hold and a resume;
  - after a pause, a lower sweep limit and a quick resume, though the detach then awaited approval;
  - after the collectors had been down past the window. Relinking the rows of the preview then saved 4 documents of 5,000.
- **Cause.** `VersionKeeper` knew only some of the reasons why orphans outlast their window, and took every judged commit for compared with the limit.
- **Fix.** It also keeps a detach's versions during a hold, during a rebuild, while the collectors report no progress for 3 s, and until a new limit has been reviewed.
  Keeping them until the orphans have gone was rejected without a trial: under any load, the stores would ask the ledger about every version.
- **What it costs.** What detaches replaced is not erased during a rebuild. A database that is large enough for the limit to bind already paid that for unjudged commits.
- **Tests.** In `LastingQuestionStoriesTest`: `aLimitThatIsSetJustBeforeAResumeKeepsWhatThePauseKept`, `soDoesAHold`, `soDoCollectorsThatAreDown` and `soDoesARebuild`. All failed before.

## The last seconds, and erasure

Another independent tester (a model) killed the only collector 1.5 s before a window ended, which is too soon for the leader to notice. The undo was lost, although the orphans stayed.
The first fix also broke the promise of erasure, since it kept bodies for as long as the collectors were down.

**Cause.** An undo of links read the dropped references from the stores' old versions, so it ended with their bodies. The ledger's `DropHistory` has the same references.

**Fix.** The ledger keeps each commit's drops until the collectors have swept what was due with it, which `UnsweptCommits` follows. An undo of links falls back on those, and puts the references at the ends of their lists.
An outage keeps the bodies for only its first five minutes.

| option | built | result |
| --- | --- | --- |
| Stores keep a version's row, and erase its body | no | It would keep the order too, but needs a new kind of row in copies, repairs and the purge |
| Keep every version until the collectors report past its window | no | Under any load, the stores would ask the ledger about every version |

**What cannot be kept.** A whole undo writes the earlier bodies, so it cannot outlast their erasure. Where bodies hold ids, as in ZODB, that is the only undo. Erasure wins, unless an operator pauses in time.
As in 0.3.0, a commit that may be past the sweep limit keeps its versions until it is judged.

**What it costs.** One field in the ledger's state, from cluster version 5 on. The history of drops grows during an outage, as it does in a pause. While some orphan is overdue, it is kept for up to 20 minutes more.

**Tests.** `UndoInAnOutageStoriesTest`, of which four of five cases failed without the fix. On real processes, 500 documents came back after the collector was killed in the window's last second.

## Closed by the pruning floor

Once stores no longer asked the ledger about versions, keeping them until the orphans have gone cost nothing. [The floor](../pruning-floor.md) waits for the collectors' sweeps, so it need not notice an outage.
`whereBodiesHoldIdsTheWholeUndoOutlastsTheWindow` was expected to fail, and passes. The five minutes now count from each window's end.
