# A build that lacked room started again and again, and the status named no disk

- **Found by** an independent tester (a model).
- **How it showed.** With an index of 16 MiB and 45 MiB free, over twice the reserve, a rebuild failed every 10 s. Only the collector's log said why.
- **Cause.** The status knew only of disks that are below their reserve. A build is refused by the size of its next write, and frees its space as it fails.
- **Fix.** A copy whose build was refused counts in `index_builds_without_room` until it is built, copied or taken away. The status names each such collector.
- **Fix of the loop.** Such a copy also remembers how much was free when its attempt began (`Shortage`). After a failed attempt the coordinator asks the copies (`RoomWait`).
  If all copies of some partition still have hardly more, it puts no new marker in the log until one has, an operator orders a rebuild, or a wait has passed that doubles from 1 to 30 minutes.
  `LostIndexWatch` leaves such a build alone, or it would ask for a new attempt every 50 s.

| option | why not |
| --- | --- |
| Name the disk for some time after a refusal | One attempt can take longer than any such time |
| Let the collector refuse to begin until it has more room | The coordinator would put a new marker in the log each second, and a shortage that passes would never be tried again |
| Wait for a flush before giving up | The write is made in a step that cannot wait, and all other copies would wait too. Not tried |

- **Limits.** A build asks for more room than it takes: before writes were measured, the tester's build ended in the same 45 MiB.
  A collector that restarts is named again only once its next attempt fails, and it forgets the wait.
- **Costs.** After a shortage that was over before the attempt ended, the next begins a minute later, or more if it is not the first. So does one after less than a sixteenth was freed.
- **Tests.** `SpaceStoriesTest.aBuildWithoutRoomIsSeldomTriedAgainUntilThereIsMore` saw 24 attempts in five minutes without the wait, and allows 4.
  `SpaceStoriesTest.theStatusNamesADiskThatIsNotFullButTooSmallForABuildUntilThereIsRoom`.
