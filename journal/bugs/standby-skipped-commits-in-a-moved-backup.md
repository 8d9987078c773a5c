# A standby skipped commits after its backup was moved

**Found by** an independent tester (a model).

**How it showed.** A running backup was copied, and later the backup and the follower were pointed at the copy. The follower said that it had caught up, and `promote --at-least` exited 0. Committed objects were absent, and the root referred to them.

**Cause.** The standby remembered the number of its file of the log. The copy had cut its log at other TIDs, so its file of that number began later. Nothing compared the file's first TID with the standby's.

**Fix.** `BackupReplay` takes the number only as a hint, unless it is already reading that very file. It goes back to the last file that begins at or before the standby's TID. From there it goes back over every file with a sweep that the standby lacks. `requireAllThrough` then checks before each file, and after each stretch, that the standby has all that comes before. So the standby goes on in the copy, and misses nothing.

Reading the code for the same mistake gave three more, which are fixed with it:
- Sweeps were skipped even when no commit was, since a file may hold sweeps from long after its last commit.
- A copy from before a forced recovery leads into the new history with no break. A standby that had commits of the lost one went on into it. It now stops if its TIDs lie in one of the ledger's gaps.
- A standby in the middle of a step or leap could end a leap at an earlier TID in another copy, and count as whole. A leap now records its goal, and none ends below what has been applied. An older copy also no longer lowers the standby's note of the primary's next id. These two were found by reading, and have no test of their own.

**Options that lost.** Storing the file's random key in the standby's place is exact, but needs cluster version 7, and would read a whole day of log again after each move. Only checking the first TID, which was the first guess, is safe for commits but not for sweeps, and strands a standby that could go on.

**Cost.** When a follower starts, it reads the indexes of the earlier files back to the last sweep, and those of their parts that have sweeps. Damage in one of those stopped it, which was [a bug of its own](standby-stopped-at-a-file-it-had-applied.md).

**Tests.** `BackupReplayTest.inACopyThatWentOnByItselfItSkipsNoCommitAndNoSweep` and `itLeavesNoLostHistoryForThatOfAnEarlierCopy`.
