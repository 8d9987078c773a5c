# A failed build started every window again

- **Found by** an independent tester (a model), who saw that the design contradicted the changelog. A second tester read the two smaller faults below in the code.
- **How it showed.** After a new index had failed its audit, or three owners had lacked room for the window's commits, the next attempt started from the present. Every orphan then waited a whole window more.
- **Cause.** One fallback served three different failures, at their first sign.

| failure | fix | test, which failed before |
| --- | --- | --- |
| One wrong index, which may be a machine's fault | The next attempt replays the window too | `onlyASecondFailedAuditGivesUpTheWindow` |
| The owner's disk is full | It hands the build over, until as many have tried as there are collectors. The last waits a minute for room | `withNoDeputyEitherTheBuildWaitsForRoomAndTheStatusSaysSo` |
| The window fits no disk | It is sorted in stretches of TIDs. A stretch is halved when it outgrows a third of the free space, and the next is twice as long | `aWindowThatFitsNoDiskIsSortedInParts` |

**What stays.** After two attempts that failed their audits, or found a reference dangling at the floor, the third starts from the present. The window's own old versions are then the likely fault,
and each further replay would fail for as long as they are inside the window, which under a hold is for ever. Nothing else knows when the orphans were last used, so only a new window is safe. The status says so.
The count is in the owner's memory, so a takeover can cost another attempt.

**Cost.** Such a lasting fault costs one more build. The stores read their window once for each stretch, and once more for each that proves too long.

**Options not built.** Sorting in memory needs no disk, but thousands of passes for a window of days. Waiting for room in every case would never end for a window that is larger than the disks.

## The first fix made builds endless

It removed the fallback for room altogether. An independent tester (a model) then showed a build that never ended, with 720,000 writes in the window and 26 or 45 MiB free.
Stretches bound only the owner's table: each new copy still keeps its share of the whole window in a scratch file. We had overlooked that.

So the fallback is back. The window is given up if the last owner's disk is full, or if a partition's copies ran out of room and none was made during the wait that follows.
`aWindowThatEvenTheNewCopiesCannotHoldIsGivenUpAndTheStatusSaysSo` and `ifNoCollectorGetsRoomEveryWindowStartsAgainAndTheStatusSaysSo` pin the first case. The second has no story: on real processes with 43 and 46 MiB free, the build ended that way after 170 and 140 s.
Keeping the windows there would need copies that replay as they receive, which was not tried.

## Still open

Both fallbacks have a test that is expected to fail: `notEvenASecondFailedAuditStartsTheWindowsAgain` and `anOrphanOfSuchAWindowStillGoesOnTime`.
Each fails at its last assertion, and passes with its trigger left out: the second spoiled index, or the filled disks.

## Two smaller faults

- The owner asked for the window without end, if stores kept their checkpoint and never answered. It gives up after twelve minutes, and asks for a new marker (`aWindowThatTheStoresNeverGiveIsAskedForUnderANewMarker`).
- Below cluster version 5 no owner logs that the copies are written, so the leader never noticed their loss. It takes them for written once a heartbeat shows one past the marker (`theLeaderNoticesThatAllWrittenCopiesOfAPartitionAreLost`).
