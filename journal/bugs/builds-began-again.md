# One fault made a build of the index begin again, or never end

- **Found by** an independent tester (a model), on real processes and by reading. The last four rows were found while these were fixed.

| how it showed | cause | fix |
| --- | --- | --- |
| A build never ended when its coordinator's disk stalled | It waited for its scratch table with no limit, and went on reporting | `WindowTable` lets it hand the build over, and cleans up in the background |
| With one stalled collector, the leader threw away each index | Each round of `Begin` waited for that node, and the leader took the later partitions for lost | The leader waits until the copies are written |
| One frozen collector stopped a build for four minutes | Each round of calls waited a minute for it | `Fanout` waits once for a silent node |
| A pause of 4 s cancelled a build | A former coordinator counted the silence from its own start | Canvasses are counted, and lead to a takeover |
| Two restarts of stores, ten minutes apart, ended an audit | Its deadline ran from the first failure | Only time spent failing counts |
| A coordinator's full disk started every window again | It gave up the replay at once | Its deputy tries first |
| A dead deputy was never replaced | It was chosen once | One that is silent is replaced |
| A failed `GetBuild` started a new marker | Any end of a turn counted as giving up | Only the state `LOST` does |
| So did a lost answer to the marker, a late copy of its request, and a crash before the first report | Nothing said which attempt a marker replaced | The marker says so, and an ownerless build is taken up |
| A coordinator that was cut off from the ledger kept the build | It still reported | It stops reporting |
| A build never ended if a copy's disk stalled in its last two steps | They were not watched, so the copy said "busy" for ever | They are watched |
| Nor did it if other copies waited for the memory of a stalled step | Only a running step was watched | They drop out too |

[The design](../build-owner.md) has the options, the costs and what is left.

- **Tests.** `BuildFaultStoriesTest`, and `WindowReplayStoriesTest.aCoordinatorWithNoRoomForTheWindowLeavesTheBuildToItsDeputy`. Each row has a story that failed without its fix.
  `noSingleFaultChangesTheMarker` tries four faults on three collectors at four moments. Six of those 48 failed on the old code.

## Wrong guesses

- The first story of the frozen collector passed on the old code, which kept its marker at that size. It had to ask how long the build took.
- `Fanout` first called a node silent after a minute, the sum of a call's timeouts. The stories passed, but real processes failed as before, probably because a connection to a frozen node fails sooner.
  The limit is the sessions' lease, and a `GetEdits` that times out is repeated while a store has the checkpoint.
- The first story of the short silence passed too, because the silence missed the former coordinator's first canvass.
