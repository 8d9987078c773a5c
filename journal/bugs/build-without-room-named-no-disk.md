# A build that lacked room started again and again, and the status named no disk

- **Found by** an independent tester (a model).
- **How it showed.** With an index of 16 MiB and 45 MiB free, over twice the reserve, a rebuild failed every 10 s. Only the collector's log said why.
- **Cause.** The status knew only of disks that are below their reserve. A build is refused by the size of its next write, and frees its space as it fails.
- **Fix.** A copy whose build was refused counts in `index_builds_without_room` until it is built, copied or taken away. The status names each such collector.

| option | why not |
| --- | --- |
| Name the disk for some time after a refusal | One attempt can take longer than any such time |
| Let the collector refuse to begin until it has more room | The coordinator would put a new marker in the log each second, and a shortage that passes would never be tried again |
| Wait for a flush before giving up | The write is made in a step that cannot wait, and all other copies would wait too. Not tried |

- **Limits.** The build still starts again until it fits, and reads the stores each time. It asks for more room than it takes: before writes were measured, the tester's build ended in the same 45 MiB.
  A collector that restarts is named again only once its next attempt fails.
- **Test.** `SpaceStoriesTest.theStatusNamesADiskThatIsNotFullButTooSmallForABuildUntilThereIsRoom`.
