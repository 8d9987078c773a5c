# A detach could not be undone, though its orphans were still kept

- **Found by** independent testers (models), on real processes. The case of the hold was first read in the code.
- **How it showed.** `undo` gave `SNAPSHOT_TOO_OLD` in three cases:
  - after a pause, a hold and a resume;
  - after a pause, a lower sweep limit and a quick resume, though the detach then awaited approval;
  - after the collectors had been down past the window. Relinking the rows of the preview then saved 4 documents of 5,000.
- **Cause.** `VersionKeeper` knew only some of the reasons why orphans outlast their window, and took every judged commit for compared with the limit.
- **Fix.** It also keeps a detach's versions during a hold, during a rebuild, while the collectors report no progress for 3 s, and until a new limit has been reviewed.
  Keeping them until the orphans have gone was rejected without a trial: under any load, the stores would ask the ledger about every version.
- **What it costs.** What detaches replaced is not erased during a rebuild, or while all collectors of a partition are down. A database that is large enough for the limit to bind already paid that for unjudged commits.
- **Tests.** In `LastingQuestionStoriesTest`: `aLimitThatIsSetJustBeforeAResumeKeepsWhatThePauseKept`, `soDoesAHold`, `soDoCollectorsThatAreDown` and `soDoesARebuild`. All failed before.
- **What is left.** A window that ends in the first 3 s of an outage lets the versions go. So does one whose orphans stay because they are in use, or because reclaiming lags. `relink` still works for those.

**Still open.** Another independent tester (a model) killed the only collector 1.5 s before a window ended. The undo was lost, although the orphans stayed. No test shows that.
