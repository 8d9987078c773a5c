# `backupTid` stood after the backup had found its folder damaged

- **Found by** an independent tester (a model), for a moved folder. The second case was found by reading.
- **How it showed.** A folder lost a file in a move. The backup noticed, and the status still named the TID. In a folder that had not moved, it did the same while a store was down and a commit was waiting.
- **Cause.** A report's name is a hash of the machine and the path, so the old report stayed beside the new one. And a report was sent only after a step of the log had succeeded.
- **Fix.** The folder's lock file keeps the name of the last run, and a run with another name first reports TID 0 under the old one. `Reporter` also reports by itself whenever the folder restores less than the ledger may believe, or has gone.

| option | why not |
| --- | --- |
| A random name that is kept in the folder | An empty disk in a lost one's place would leave the lost one's report standing, and a copy would share its original's name |
| Keep the name in the catalog | It needs a new format, which cannot be written until an upgrade is finalized |

- **Cost.** Running a copy withdraws the original's report until the original runs again. The withdrawn report keeps its row, so a later upgrade may need `forget-backups`, as it does after any move.
- **What is left.** A folder that was moved before this release first ran in it has no name in its lock file. [A stopped backup](backup-tid-stood-after-damage.md) notices nothing.
- **Tests.** In `BackupProofsTest`: `aFolderThatWasMovedTakesBackWhatItReportedFromItsOldPlace` and `damageIsReportedAlthoughTheLogCannotGoOn`. Both failed before.
