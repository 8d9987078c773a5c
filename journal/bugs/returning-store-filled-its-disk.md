# A returning store replayed the log until its disk had no byte left

- **Found by** an independent tester (a model).
- **How it showed.** A store with 25 MiB free was restarted. While it was down, 120 MB were committed. It replayed them until it stopped, and each further start spent a third of its ballast on more of the log. The fifth could not open its tables.
- **Cause.** The leader keeps room only on the nodes that it hears from, and a store that followed the log never looked at its disk. A store that was frozen or emptied did the same.
- **Fix.** Each step of the log claims its space first (`ReplayRoom`). What it must leave free depends on how much the copy is needed.

| siblings that serve and are ahead | it leaves | without room, it |
| --- | --- | --- |
| two | half of the reserve, and what a start needs | stops following the log, and asks for room to fetch from its peers, as after a long absence |
| one | what a start needs | waits |
| none | only the last bytes, since nothing can be read without it | waits |

In each case it logs why, and the status names the store. The last 64 KiB of a replay are applied wherever they fit, so that a full store can restart and go on reclaiming.

| option | verdict |
| --- | --- |
| The leader keeps room on stores that are down | One dead store would refuse commits for all |
| Claim the space at each save, as an index does | The save that waits would also hold back the work that frees space |
| Always wait | The leader counts a waiting copy's backlog against its disk, and would refuse even detaches and rescues |
| Let the whole last pull use the last bytes | Tried. The story of the frozen store went through its reserve that way, and then waited |

- **Cost.** One `statvfs` for each step that has commits. A copy that waits holds up the others of its lane.
- **Tests.** `ReplayRoomStoriesTest`. Without the fix, the store stops in its first three stories.
- **On real disks** of 600 MiB, the returning store and an emptied one each stayed up with 16 MiB free.

## A new leader kept no room for prepared edits

This was suspected, and we showed it on a real disk. Twelve edits of wide lists were prepared, the leader was restarted, and uploads filled the disk. After the finishes, the only store waited for room with 13 MiB free.
The lists' widths are not in the log. A leader that inherits a prepared transaction therefore takes each list to be as wide as a list may be, which is at most 64 MB for the transaction.
On a nearly full disk that refuses other commits sooner, until the transaction ends. Logging the widths would be exact, but could not be used during an upgrade.
`aNewLeaderKeepsRoomForThePreparedEditOfAWideList` failed before.
