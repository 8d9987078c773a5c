# An independent check of the promises

**Problem.** The simulator's oracle reads the ledger's log, and was written with the protocol in view. It runs on a
stand-in for Raft, RocksDB and TCP. A fault in those, or a misreading that the oracle shares with the code, would pass.
So `./winnow chaos` was written from the public documents alone, and sees only what clients see.

## What the documents promise

The five promises, the interface and the manual come to these. Each is a line of the checker's output (`Promise`).

| from | promise | how the record tests it |
| --- | --- | --- |
| 1 | Nothing is reclaimed while reachable, or inside its window; a use restarts the window of all below it | each `RECLAIMED`, read or refused, against the clients' clock |
| 1 | What is not reclaimed can be read with everything below it, from one snapshot | no reply has a present object that refers to a reclaimed one |
| 1 | A snapshot is readable until a window after it was replaced | each `SNAPSHOT_TOO_OLD` |
| 2 | A commit that links, writes or checks a reclaimed or uncreated id is refused | commits sent after the id was seen reclaimed. A link that wins a race must keep its target for a window |
| 3 | Acknowledged commits survive, are atomic, and are read back exactly; refused ones store nothing | each object read, against the commits run in TID order |
| 3 | The newest state has all that was acknowledged | reads and statuses, against the times of the answers |
| 3 | TIDs increase in real-time order | sending and answering times |
| 3 | Versions and checks are current at the commit's TID | the serial run |
| 3 | A request id commits at most once, with one TID; other content is `INVALID` | twins through two gateways, abandoned attempts, repeats up to 4 minutes later |
| 3 | An error has the cause that it names | each refusal |
| 3 | Ids are never handed out twice | all allocations |
| 3 | Each commit is analysed once: referrers are exact at `analysedTid` | pages, against the graph at that TID |
| 4 | Reclaimed is for good | later reads |
| 4 | Nothing is skipped | a last read of every id |
| 4 | `objectsReclaimed` and `bytesReclaimed` are exact | never ahead of what is due, and equal in the end |
| 4 | They never go back, nor does `analysedTid` except for a rebuild | four statuses a second |
| 4 | Audits find nothing | one every 90 s, and one in the end |
| 5 | Orphans go in 10 minutes, or the status says so | each sight of an overdue orphan. It may not outlast one more window and 30 s of statuses that show no lag. Also each status that claims the promise: its count must include all that are 10 minutes overdue |
| 5 | Space goes back to the file system | in the end the stores count exactly three copies of the live objects and bytes, and their disks hold at most that, a tenth of the reclaimed bytes, and 2 MiB a copy |
| manual | A pause, a hold and a longer window keep what they should | each sight of a reclaimed object or an expired snapshot while one was certainly in force; the count stands still in a pause |
| manual | Setting or lifting one of those is durable | each status |
| manual | `relink` appends a reference and leaves the body alone | recorded as the commit that it must equal |
| interface | The JSON mapping, and each error's HTTP status | an eighth of the clerks, and half of the other questions, go through a codec of the tool's own, and are judged like the rest |
| interface | A commit may have 100,000 writes and 32 MiB, and an object 1,000,000 references | with `--largest`, commits at exactly those limits, in gRPC, JSON and the Java client |
| manual | `explain` gives the true fate and a real path | each answer, against every state that the call can have met. `DETACHED` is wrong if some path existed at each of them |
| manual | `preview` counts only what is detached | no listed subtree is larger than the orphans below its top |
| manual | An export is one snapshot | its objects hash to the graph at its TID; that TID is fresh; its reclaimed ids were due, and nothing in it refers to one |
| manual | The Java client fails no call while the cluster commits | a quarter of the clerks use it |
| manual | The cluster heals by itself, and a drain ends | healthy, with the drained nodes empty, within 5 minutes of each repair. Only where chaos makes the faults itself |

Promised, and read from a separate log of the status, since the checker has no rule for them:

- The promise shows as suspended from a rebuild until a window later, through any restart.
- Nothing is reclaimed during a build, no sweep searches during its audit, and reclaiming resumes afterwards. A coordinator that dies is replaced 20 s later.
- The lags keep growing while the collectors are down, and commits go on.
- The purge lag is that of the slowest open copy on a store that is up. It does not dip and come back while those stay the same.
- It does not leap to the database's age when stores restart, or are wiped, copied or drained.
- A slow disk's purge lag levels off near two minutes. It may go higher on a machine that is short of CPU, or under exports and copies.
- A sweep that loses a copy starts again, and its own claims do not hold it up.
- Many candidates in a large set that one use keeps are settled in seconds. With `--burst`, every rebuild meets such a set (`Borrower`).
- A wrong time of day does not affect the due times of `explain` and `preview`. A script follows some orphans until they go.

Promised, and left to other tests:

| promise | test |
| --- | --- |
| Refusals past the limits | `LimitsTest`, `StatedLimitsTest`, `BadInputStoriesTest`, `PipeTest` |
| JSON's other spellings, tokens and roles | `JsonApiTest` |
| A node without the secret gets nothing; traffic is encrypted | `MembersOnlyTest` |
| A request id is recognised for all of 10 minutes (chaos repeats for 4) | `RecentRequestsTest` for the table; the simulator's oracle for the outcome |
| `up`, `down`, `cluster.json`; a node refuses a foreign folder | `LocalClusterTest`, `NodeProcessTest`, `FormatsTest` |
| `up --port 0` picks a free range | The fourteenth run's loop of fresh starts |
| The commit that `explain` names; that `preview` leaves nothing out; the sweep limit | `ExplainTest`, `OperatorCommandsTest` |
| The status's verdict names its blockers; `/readyz` fails without a leader | `MonitoringTest` |
| The alert rules fire | `monitoring/alerts.test.yml` |
| Later releases open the folders and exports of 0.1.0 | `FormatsTest` |
| The binary export; import, restore and salvage | `TransferStoriesTest`, `BackupTest`, `SalvageStoriesTest` |
| Forced recovery | `ForcedRecoveryTest`, `ForceRecoveryTest` |
| The audit finds each kind of fault, pauses, and runs daily | `AuditStoriesTest`, `AuditScheduleTest` |
| `healthy` is false while a member is behind | `HealthStoriesTest`, the simulator's oracle |
| Overload is refused; a full disk still reclaims; a full store that is drained stops no commit | `OverloadStoriesTest`, `SpaceStoriesTest` |
| `demo` checks its result; the release runs without a checkout; the examples work | `DemoTest`, `ReleaseTest`, `ExamplesTest` |
| Large commits and reads fit small heaps | `LargeCommitsTest`, `LargeReadsTest`, `SmallHeapTest` |
| Many candidates in one set cost a few rows each | `ShapeCostTest`, `RandomShapeCostTest` |
| A frozen gateway delays a Java client only for its first 2 s | `ClientFailoverTest` |
| The Java client's transactions are serializable | `ClientTest` |
| A damaged body is never served, and is repaired from a peer | `CopyingTest`, `RepairTest`, `CrashStoriesTest` |
| A late read goes to a second copy, but at most one in ten does | `RoutingTest` |
| If every ledger member starts empty, the other nodes stop | `OriginTest` |
| Three copies on different racks | `PlannerTest` |
| A store refuses a file system that cannot punch holes | `FileTest`, for the probe and its message. No test starts a store on one. One trial on ramfs was refused, with status 1 |
| A node exits with status 1 after an unexpected failure | `NodeProcessTest`, for refusals at the start and for a running store whose folder is taken away; `DamagedLogTest`, that a failed write stops a member |
| A node's log is rotated at 8 MB, and one older file is kept | `NodeLogTest` |
| Attachments; metrics; the status page | `ClientTest`, `MonitoringTest`, `WebPageTest` |

Promised, and not checked under real faults:

- A disk that tears a page or gives I/O errors. Only the simulator has those. A machine's power loss here drops unsynced writes whole.
- Races at the very end of a 10-minute window. Outages stretch the windows, so the clients mostly come too early. The soonest sight was 1.2 s after one.
- That an export *finishes* while one copy of each partition runs. The checker judges those that did, and lists those that gave up.
- That a lag is never overstated (findings 10 and 13), and that `explain` answers within a second.
- Moving one of five ledger members. Three were tried.
- Faults with more than 17 million objects in the database.
- That a pause goes on freeing space.

## Decisions

- **Judge afterwards, from a file.** A model inside the clients, as the benchmarks have, must know each outcome before it
  goes on, and so avoids contention. Here the clients assume nothing, and a record can be checked again. The price is
  memory and time: 725 MB and about nine minutes for 3.6 million commits on a crowded machine.
- **No search for a serial order.** TIDs name the order, so the checker replays it and tests it against real time.
- **Windows without a reachability pass for each commit.** An object's last protected moment is the newest use among all
  that reach it in the *final* graph, dead objects keeping their last references. If a path had changed since, that
  change would be a newer use further down it. One flood in order of use gives every window.
- **Mostly plain gRPC.** The Java client hides its attempts, so only a quarter of the clerks use it.
- **Links are cut in a router.** A rule on the sender would fail its calls at once. A namespace between the nodes drops
  packets in silence, so TCP backs off as it does on a real network. The second finding below depends on that.
- **Power loss on one machine is a shutdown of ext4** on a loop device, without flushing its journal. `kill -9` keeps the page
  cache, and tests no fsync.

## The first runs

All on one 32-core machine that builds and other tests kept at a load of up to 240, with a 5 s window, two relays and
`--cut-links`. Each was asked for 4,000 commits/s. **None held that rate**: the clients share the machine, and the figure
below includes the outages.

| commit | seed | ledger members | under load | commits | rate held | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2201eda | 101 | 3 | 30 min | 3,555,907 | 1,945/s | 50, of all 27 kinds | findings 1 to 5; nothing lost, and nothing reclaimed early |
| cef5236 | 102 | 5 | 19 min | 1,950,108 | 1,712/s | 27, one of each kind | clean |
| bcd178f | 101 again | 3 | 10 min | 1,962,150 | 3,133/s | 25, of 25 kinds | clean. The two stops of finding 2 fell from 8.7 and 7.9 s to 2.8 and 1.3 s, and no connection was closed |
| 0213ed8 | 103 | 3 | 75 s | 289,553 | 3,872/s | 3, among them the two kinds that the run above did not reach; no relays or cuts | clean. One pause of 3.2 s in commits, around the killing of every collector, is unexplained: there was no election, and the other runs show at most 0.4 s |

In the first, 147,643 requests had an unanswered attempt, and repeats settled all of them. 77,381 commits named an id
known to be reclaimed, and all were refused. No object was seen reclaimed sooner than 0.26 s after its window, and no
orphan later than 111 s after it.

### Findings

1. **A read was torn across an Execute.** Two replies of 2,001 ids showed an object as present and its children as
   reclaimed. Each store answered `RECLAIMED` from its own newest position, so partitions on either side of the Execute
   disagreed. The oracle judged objects one at a time, and missed it. Fixed in bcd178f, with a story and a mutant. A run
   meets this too seldom to prove the fix, so a throwaway probe had 16 readers poll a dying component of 4,000 objects: 2
   of 6 components gave a torn reply before, and 0 of 25 after. With 80 objects it had found nothing in 17.
2. **`healthy` was true while a ledger member was far behind.** No line of the checker failed; the table of costs showed
   it. Twice a fault on the leader alone stopped commits for 8 s, because a member that had been cut off earlier was still
   copying. Operators are told to wait for `healthy` before they touch the next member. Fixed in 6864efa.
3. **Raft took 8 to 10 s to reach a member after a cut had healed,** which looked like TCP backing off on the old stream.
   It now dials again after 3 s of silence (`SilentLinkTest`).
4. **In any stall a gateway closed healthy connections.** Each expired call is an HTTP/2 reset, and the server's guard
   against floods of those allowed 400 a minute. Fixed in ed0db1a.
5. **A false alarm.** A store with a damaged body logged "restore from an export" while both peers were sound. It took any
   answer without a body for a loss: from peers that had freed the version, had not reached it, or were down. Each now has its own
   outcome and a story in `RepairTest` (05fc3b2). Which of the three this run met is not known.

The check had faults of its own:

- `up` restarted a drained collector that the run took to be off. From the eighth minute of the first run, the faults meant
  for every collector missed that one. Fixed before the second run.
- It missed two wrong answers that the simulator found. An object could read as present just after it had read as
  reclaimed (1fe68ba): the checker has that rule, but these clients seldom read again within milliseconds. And a request
  that was sent twice to a full cluster could be refused, and yet commit: chaos then filled no disk. It now does, and `Vigil` reads a dying ring
  without pause.

The restart rule changed once more after those runs. The same tool, run by the author of that change on `be0996a` with seed 101
for 100 s, found no broken promise.

## The second runs

The tool then gained the operator's controls, bursts, the check of space, the Java client, power loss, full disks and clock jumps.
**The records and outputs of these runs were lost with a machine.** The figures are from notes, and cannot be checked again.

| commit | where | ledger members | under load | commits | rate held | result |
| --- | --- | --- | --- | --- | --- | --- |
| 2109709 | one loaded machine | not noted | 30 min | 6.0M | 3,289/s, of 4,000 asked | clean |
| not noted | one machine: ext4 power losses, full disks, clock jumps | not noted | short runs | | | clean |
| 77d59c3 | 16 machines: power loss, one-way partitions, clock jumps, a drain, an added node, a machine dead for 6 minutes, 14 bursts | 3 | 30 min | 7.86M | 4,362/s | clean |
| 2a1172b | separate machines | 5 | cut off | | | no result |

That round of checks found four faults, all fixed:

6. **A hold expired early** (938cf71).
7. **`ca.pem` was not fsynced** (fd93b98).
8. **Copying a partition was slow,** with a round trip for each megabyte of holes (e2c4e38).
9. **A drain was forgotten when its node crashed,** so the node was refilled when it came back (5862754). Seed 205 found it, with five
   members and `--burst`.

## The third runs

All had a 5 s window, two relays and bursts of 500,000 objects. The rate held includes the outages. Runs on one machine had
`--cut-links --jump-clocks`, and shared its 32 cores with light work.

| production code | where | seed | ledger members | under load | commits | rate asked, held | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6883484 | one machine | 301 | 3 | 30 min | 8,994,257 | 5,000, 4,947/s | 67, of 29 kinds; 22 bursts | clean |
| 6883484 | 16 machines | 305 | 5 | 32 min | 8,987,733 | 4,800, 4,679/s | below; 15 bursts | clean |
| 6883484 | one machine, `--own-disk` | 205 | 5 | 7.5 min | 1,798,413 | 4,000, 3,997/s | 4 | **failed**, through a fault of the check |
| 39618c8 | the same command | 205 | 5 | 17 min | 4,012,560 | 4,000, 3,883/s | 38, of 33 kinds; 12 bursts | clean |
| cbfb801, the last | 13 machines | 303 | 3 | 15 min | 4,059,944 | 4,600, 4,505/s | below; 7 bursts | clean |

In the clean runs no object was seen reclaimed sooner than 0.17 s after its window, and no orphan later than 60 s after it.
424,444 requests had an unanswered attempt, and none had two outcomes. 553,483 commits named a reclaimed or uncreated id, and all were refused.
Nodes stopped by themselves only when their disk had no byte left.

**Both runs on separate machines** had power losses (of one machine, of the whole ledger, of every server), one-way partitions,
clock jumps of up to a day, a killed and a frozen leader, a leader replaced by an empty member, a wiped storage machine, and a node
added and one drained while a burst was pending and the leader was killed. The first also had a draining node that lost power, and a
machine that never returned. The second had two rebuilds of the index. Its coordinator was killed in one, and another collector had
finished 31 s later. These faults followed a timetable, so the checker does not judge recovery there; a log of the status showed that the
cluster became healthy again. Some faults came before it had.

**The 30-minute runs are not of the last code.** The fixes after 6883484 bound the memory of large commits, and make an index build
more patient. They came from other tests, and have had the two shorter runs. Chaos then sent no commit near the size limit.

**Seed 205** repeats the run that found the forgotten drain. Only its seed, its five members and its use of `--burst` were known; the
other flags were lost, so the order of faults may differ. Its first try waited five minutes for a drain. The record's statuses show why:
the collector had 4 copies when chaos last looked, and reported none 70 ms later, as it was killed. Its drain was over, so it rightly
joined as new. Chaos now watches the status for 3 s after it silences a node (1c430d3), and the same command was run again. Timing is not
seeded, so that run need not have met the same race.

**Bursts are often over before the fault.** 500,000 objects go in about a second. In the first run 12 of the 22 bursts were still
pending when their fault struck; in the others it hit only the purge and the rebalance.

These runs found no fault in the system. They showed two limits, now in the manual: a drained node that restarts is filled again, and the
five minutes before a dead node is replaced are counted by the leader, so an election starts them afresh (seen in the code, not in a run).
Every member now notes from the log when a node went down, and a new leader counts from there. The note is not saved, since that would change the ledger's format.

## The fourth runs: the default window, a large graph, and the calls that were left out

A model that had written none of the system extended the tool and made these runs. Each had 15 virtual machines: ledger members of 2 cores, storage
machines and two gateways of 4, two relays of 1, and 8 for the clients. There were three ledger members, five or six storage machines and 16 partitions.
The flags were `--rate 4000 --live 4000000 --burst 1000000 --largest --export-from …`. The rate held includes the outages.

| production code | seed | window | under load | commits | rate held | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5ba1fd3 | 427796 | 10 min | 26 min | 5,436,472 | 3,481/s | 5.0M | 18.0M | 33 | 11, of up to 13.8M objects | clean, but see finding 11 |
| 5ba1fd3 | 507436 | 5 s | 20 min | 4,622,260 | 3,847/s | 5.1M | 14.0M | 27 | 10 | clean |
| 05e1726 | 517676780 | 2 min | 15 min | 3,071,879 | 3,407/s | 5.2M | 10.2M | 19 | 17 | clean |

Together they had 4.8M answers in JSON, 114,925 explanations and 148,715 previewed subtrees. 306,906 requests had an unanswered attempt, and none had two outcomes.
The soonest sight of a reclaimed object was 21.8, 0.23 and 0.26 s after its window. No node stopped by itself.

**Faults,** on a timetable, in each run: power losses (of a storage machine, a gateway, a relay, all storage, the whole ledger, every server); a killed, a frozen and
a wiped leader; every collector killed; a wiped storage machine; a frozen gateway; a one-way and a two-way partition; clock jumps of up to three hours; a rebuild; and
two drains, each with a killed leader and, but for the first at the 10-minute window, a burst that was due. In the 5 s run the loss of every server came just after the load. A log of the status showed
health return, though some faults came before it had. Refilling a wiped storage machine took about a minute with 10 to 13 million objects in the database.

**A ledger member was moved to a new address** in each run, by the manual's four steps. Commits stopped twice, for 9.6 to 12.8 s, as the other two members
restarted. The new member later led in two of the runs.

**Exports** finished across a wiped store, a drain with a killed leader, the loss of the ledger's power, and the move. Two gave up after 60 s. Every store had
lost power during or just before each, which the manual excludes.

### Findings

10. **A false alarm while stores restart.** With no serving copy of some partition, `purgeLagMs` is about the database's whole age: 25 s, then 863 s, then 29 s, within
    4 s. All three runs showed it. By the code, the status then says that the promise is not being kept, and `WinnowPromiseBroken` has no delay. `Roster.slowest` gives 0 for a
    partition with no report. It was seen in the log of the status; the checker has no rule against it.
11. **After a rebuild the status does not say that orphans wait.** Every window starts again, as the manual says. With the default window nothing was reclaimed for 635 s, though
    orphans kept reaching the end of their first window. For the last 570 s the status was healthy, with no reclaim lag and no blocker. Promise 5 asks that it say so.
    **The checker missed this:** it judged only orphans that a client read, and recorded nothing in the window after the load. It now also judges the count, and records
    statuses then. `CheckerTest` shows that rule failing. This run's record still passes, since it lacks those statuses; the evidence is the separate log.
12. **A cancelled call fills a gateway's log.** While clients give up on calls, Armeria logs a warning with a stack trace every 10 s.

All three are fixed: 10 and 11 in 9cc30b2, each with a story in `HealthStoriesTest`. The ledger now keeps the marker of the last build, so it knows through any restart
that windows began again there. Counting that wait as reclaim lag was rejected: an operator would be paged for a wait that nothing can shorten. For 12, Armeria's
report is off, since the gateway's own handler already logs what is unexpected.

## The fifth runs: after those fixes

Another model that had written none of the system made these runs on fea35eb, whose production code is b71b9e9's. Machines and partitions were as in the
fourth runs. The flags were `--rate 4400 --live 4000000 --burst 1000000 --largest --export-from …`. Each run was made once. The records were not kept.

| seed | window | machines | ledger members | under load | commits | rate held | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 849650 | 5 s | 14 | 3 | 15 min | 3,944,086 | 4,377/s | 5.0M | 11.1M | 21 | 15 | clean |
| 295553 | 10 min | 16 | 5 | 25 min | 6,589,037 | 4,390/s | 5.0M | 19.1M | 35 | 24, of up to 15.0M objects | clean, but see finding 13 |

71,389 requests had an unanswered attempt, and none had two outcomes. 141,258 commits named a reclaimed or uncreated id, and all were refused. The soonest
sight of a reclaimed object was 0.18 and 1.2 s after its window, and the latest of an orphan 98 and 240 s. Commits stopped for at most 7.3 s. No node stopped by itself.

**Faults,** on a timetable, in each run: power losses of one storage machine, both relays, the whole ledger and every server; a killed, a frozen and a wiped leader;
a frozen gateway; three one-way partitions and a two-way one; clock jumps of up to a day; a wiped storage machine; a rebuild; every collector killed for 90 s with a
burst due; and a node added and one drained, with a killed leader, as a burst waited. Every collector lost power at once seven times under load, twice within 6 s,
and in the longer run three more times afterwards. The status showed health after each fault or group of faults.

**Not covered.** The longer run had no fault in its last 450 s of load, so that finding 13 could be watched; its collectors lost power while reclaiming only after the load.
Four of the shorter run's seven bursts were over in 1.3 s, so faults met only their purge. Three exports in each run gave up, each after every store had lost
power. No ledger member was moved.

| finding | what the log of the status, taken twice a second, showed |
| --- | --- |
| 10 | Fixed. The purge lag was at most 55 and 62 s, and never rose by more than 17 s between two statuses. None said that the promise was not being kept |
| 11 | Fixed. All 1,206 statuses in the 619 s after the rebuild named it and called the promise suspended, through the loss of every server's power. Reclaiming began 1 s later |
| 12 | Fixed. The four gateways' logs have one warning in all, about a connection during a partition |

### Findings

13. **After a rebuild, relinking a detached subtree with parent pointers sets off a search for each of its objects.** In the longer run the reclaim lag rose steadily to 458 s,
    for most of that time with every node healthy, while the collectors read up to 10 million rows a second. Other orphans still went. The status showed the lag, so no promise broke.

    It repeats on one 8-core machine with `up --grace 60s --partitions 16`. Create 66,000 lone orphans, and then a tree with parent pointers. Detach the tree, and rebuild. After 50 s link
    one leaf and drop it again. The larger trials also detach a bystander of 90,000 objects, due at 80 s. Each row is one trial.

    | tree | `memory-mib` | rebuild | result |
    | --- | --- | --- | --- |
    | 44,001 | 1024 | no | 0.2M rows read, and no lag |
    | 44,001 | 1024 | yes | 162M rows, and a lag that grew until the leaf's window ended. The same if the leaf stays linked |
    | 44,001, with no lone orphans | 1024 | yes | 0.1M rows, and no lag |
    | 1,000,001 | 1024 | no | 2.3M rows, and no lag |
    | 1,000,001 | 1024 | yes | the bystander went 50 to 60 s late; the tree, due at 110 s, was still there at 140 s |
    | 1,000,001 | 1024 | yes | **all three collectors ran out of heap.** Restarted after the leaf's window, they reclaimed everything |
    | 1,000,001 | 2339, the default there | yes | **two of three ran out of heap.** The bystander went 100 to 110 s late |

    The likely cause, from the code: `Mark.cover` doubles its batch of seeds, so after many small orphans it queues every object of a large one. A climb from each floods the
    component until it meets the leaf. It then halts as `KEPT`, which leaves no stamp and repairs no hint, so the next climb starts afresh. In a further trial a collector's live heap
    grew from 350 to 600 MB in about 15 s, mostly in `long[]`, with 10,800 parked stacks and 26,600 `Flood.Lane`s.
14. **After a clock goes back, `preview` overstates the time that is left.** With the leader's clock 21 hours behind the TIDs, it gave a subtree 7 min 13 s. That was rightly reclaimed
    within 3 minutes. The manual calls due times estimates, but this one errs on the side that costs an operator the chance to relink.
15. **The purge lag counts more than reclaimed objects.** It reached 62 s while nothing had ever been reclaimed, once replaced versions began to leave the window. The API's description names only
    reclaimed objects.

3e920ba fixed 13, and 15ea7dc extended that fix to other shapes; see [kept-climbs.md](kept-climbs.md). 5b1d5e5 fixed 14 and 15.

## The sixth runs: the fifth again, on 5b1d5e5

A further model that had written none of the system repeated both runs, once each, with the same seeds, flags and layout. **They do not cover 15ea7dc,** which changed
the search again while they ran. The records were not kept.

| seed | window | ledger members | under load | commits | rate held | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 849650 | 5 s | 3 | 15 min | 3,790,166 | 4,204/s | 5.0M | 11.0M | 20 | 21 | clean |
| 295553 | 10 min | 5 | 25 min | 6,423,631 | 4,277/s | 5.1M | 19.0M | 34 | 19, of up to 15.6M objects | clean |

111,404 requests had an unanswered attempt, and none had two outcomes. 135,072 commits named a reclaimed or uncreated id, and all were refused. The soonest
sight of a reclaimed object was 0.23 and 7.8 s after its window, and the latest of an orphan 143 and 238 s. No node stopped by itself.

Commits stopped for 9.7 to 13.7 s whenever the whole ledger lost power, against at most 7.3 s in the fifth runs. The cause was not looked for. These were other virtual
machines, whose speed can differ by a factor of two.

**Faults** were of the fifth runs' kinds, on a new timetable. The leader's clock went a day forward, and then every member's a day back, so TIDs were 22 hours ahead from the
tenth minute on. This time faults went on while the longer run reclaimed: a killed and a frozen leader, one-way partitions, every collector killed for 90 s, power losses of all
storage and of the whole ledger, a second drain, and stores and collectors killed during a burst's sweep. After the load every server lost power, and a storage machine was wiped.

| finding | what was measured |
| --- | --- |
| 13 | Fixed. The record has the trigger four times: a subtree of 44,001 objects with parent pointers, detached before the rebuild, had a leaf linked before the rebuild's window ended. The reclaim lag then peaked at 27 s, during a drain, and was under 2 s again 33 s after reclaiming began. Its highest was 113 s, after the collectors' 90 s outage and a pause |
| 13, by the fifth runs' script | Fixed, in one trial each on 8 cores with `memory-mib` 1024. The tree of 44,001 cost 0.4M rows in all, and that of 1,000,001 cost 2.5M. Every status, 10 s apart, showed no lag. The bystander went within 10 s of its time, and no collector ran out of heap |
| 14 | Fixed. After the clocks went back, 2,118 due times from `explain` and 86 from `preview` were compared with the first sight of that orphan as reclaimed. None was seen gone before its time; the closest was 0.2 s after it. Another 336 were given during a hold or a longer window, which chaos lifts early, and are not counted |
| 15 | Fixed, by reading: the description now includes expired versions. The purge lag was at most 66 and 76 s |

**Not covered.** No ledger member was moved. Three exports of the longer run gave up, each 60 s after every store had lost power. In the shorter run only the second drain met
a pending burst. The longer run's second drained machine lost power before it was switched off, and was filled again, as the manual says.

### Finding

16. **The API's description says that TIDs stay close to the time of day,** with no condition. After a leader's clock has been ahead they cannot, since they must increase. Here they stayed
    22 hours ahead, and the times of day that `explain` prints come from them. This is a matter of wording, judged by a model. The page now states the condition.

## The seventh run: on 15ea7dc

A model that had written none of the system made one run, with the fifth runs' flags, 14 machines, three ledger members and a new seed. The record was not kept.

| seed | window | under load | commits | rate held | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 825592 | 30 s | 12 min | 2,675,722 | 3,705/s | 5.1M | 7.9M | 16 | 12 | clean |

31,702 requests had an unanswered attempt, and none had two outcomes. 52,775 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a
reclaimed object was 0.24 s after its window, and the latest of an orphan 86 s. The reclaim lag was at most 29 s. No node stopped by itself.

**Faults,** on a timetable: two killed leaders and a frozen one; a one-way partition; clock jumps of up to three hours; a wiped storage machine; two drains, each with an added node
and a burst pending; two rebuilds, each while a burst was detached and not yet due; and power losses of one storage machine (twice), the whole ledger, all storage and every server.
The last two came during a rebalance, seconds before a burst fell due. The status showed health after each fault or group of faults, and called the promise suspended after each rebuild.

**It did not hold the 4,400 commits/s that were asked,** and it stopped for longer than the earlier runs: 18.3 s when the whole ledger lost power, and 22.3 s when every server did, of which
about 4 s passed before the restart. The cause was not established. The rate was already low in the first 30 s, before any fault or search, and the leader's two cores were full at the one look that was taken.

**Not covered.** With a window over 20 s, chaos never links a leaf of a burst again. So the rebuilds met a million dead objects, and not a million kept ones. Only its subtrees of 44,001 objects
can have had finding 13's trigger, and the record was not searched for it. Chaos has no chain of 90,000, the shape that 15ea7dc is for. The live graph was still being built during the first rebuild.
Two exports gave up, each after every store had lost power. No ledger member was moved or wiped.

## The eighth runs: on 826b1ea, with a large set that one use keeps

A model that had written none of the system first closed the seventh run's gap. With `--burst N`, a new client keeps N more objects with parent pointers detached, and links and drops one leaf
every few seconds. Its first version did not provoke finding 13 on the old code: a reference dropped during the build gives the new index one candidate that covers the whole set. So during a
build it now writes the leaf instead. In one trial each, with 600,000 objects on 8 cores, b71b9e9 then read 182M rows and lagged by 79 s, and b7bc81b settled the candidates with 0.4M rows.

Both runs were made once, side by side on separate machines, with the fifth runs' flags. Each had three ledger members, six storage machines and two gateways of 4 cores, two relays of 1, and 8 cores for the
clients. The records were not kept.

| seed | window | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 611093 | 20 s | 13 min | 3,290,132 | 4,206/s | 5.0M | 10.6M | 17 | 14 | clean |
| 939366 | 10 min | 25 min | 6,357,454 | 4,235/s | 5.0M | 20.0M | 33 | 19, of up to 16.5M objects | clean |

113,206 requests had an unanswered attempt, and none had two outcomes. 122,440 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was
0.22 and 7.9 s after its window, and the latest of an orphan 67 and 234 s. The reclaim lag was at most 31 and 70 s, and the purge lag 64 and 120 s. No node stopped by itself.

**Faults,** in each run: power losses of one storage machine, all storage, the whole ledger and every server; a killed, a frozen and a wiped leader; two one-way partitions and a two-way one; clock jumps of
up to a day; a wiped storage machine; and two rebuilds, each with a burst detached. The shorter run had three drains and the longer two, each with an added node and a burst pending. In each, every server lost power
during a drain, as a burst fell due. The longer run also had a frozen gateway, every collector killed for 50 s, and a ledger member moved to a new address. The status showed health after each fault or group of faults,
and never claimed the promise between a rebuild and the end of its window.

**Three rebuilds met a million kept objects.** The record has the uses, and the collectors' counters have the candidates. Ordinary load keeps about 1,700 a second. The rows include all other sweeps.

| run | uses between the rebuild and its candidates' turn | then | reclaim lag |
| --- | --- | --- | --- |
| 20 s, first | 4 writes | 155,000 candidates kept and 1.1M objects reclaimed in 15 s, for 3.2M rows | 12 s |
| 20 s, second | 4 writes | 129,000 and 1.1M in 9 s, for 2.6M rows | 9 s; 29 s after a pause and a partition that followed |
| 10 min, first | 5 writes, then 80 links | 513,000 and 3.0M in 30 s, for 11.7M rows | 29 s |

The kept set stayed whole until its uses ended. The longer run's second rebuild came as the load ended, so 9.8M objects fell due at once, and went within 50 s.

**Where the long stops went,** in seconds, from the members' logs. The parts add up to within 0.2 s of what the clients saw.

| lost power | no commit | until the members were started | until the last one listened | until they had compared logs | until one led |
| --- | --- | --- | --- | --- | --- |
| the ledger, 20 s run | 9.8 | 1.3 | 3.9 | 3.3 | 1.2 |
| every server, 20 s run | 10.2 | 1.8 | 3.5 | 3.8 | 1.0 |
| every server, 10 min run | 11.9 | 2.1 | 3.7 | 4.2 | 1.8 |
| the ledger, 10 min run | 11.2 | 1.6 | 3.7 | 4.2 | 1.6 |
| every server again, with Raft logs of up to 109 MB (34 in the others) | 15.7 | 3.2 | 4.3 | 6.2 | 2.0 |

The logs do not divide the third part further. The members have twice the seventh run's cores, and now check their log files in parallel, so the gain cannot be credited to either.
The loss of all storage stopped commits for 5.2 and 6.0 s. The move stopped them once, for 7.0 s. No other stop reached 2 s. Five of 1.3 to 1.8 s came with no fault, three of them in the first 20 s.
The first minute, on cold JVMs and with a killed leader, held only about 2,900 and 3,300 commits/s.

**Not covered.** In the shorter run both builds outlasted the window, so only the longer run met a linked leaf. Its planned killing of every collector missed its burst, and did not happen. Chaos still has no long chain.
No run had five members, or a power loss of a gateway or relay alone. One export gave up, 60 s after every store had lost power.

### Findings

Neither breaks a promise. Both are fixed: 18 by 2634c80 and 7a7db2c, which the eleventh runs tested.

17. **The purge lag follows each partition's most advanced copy.** It rose from 12 to 50 s between two statuses, as a wiped store rejoined. By the code (`Roster.slowest`), a copy that is slower to free space
    does not show while another serves. That this caused the leap is an inference. f04b213 reports the slowest copy that serves. Before it,
    `HealthStoriesTest.thePurgeLagIsThatOfTheSlowestCopy` showed 0 while one copy kept its space for a minute. So every earlier purge lag here, and every earlier "purged" figure of the benchmarks, was of the best copy.
18. **A burst's sweep was dropped half condemned, and done again 21 s later.** No fault was in force. A hold had just ended, and for 2 s commits fell to about 700 a second and three stores fell behind. The status showed
    the lag, 31 s. The cause of the stall was not established. The wait came from the dropped sweep's own claims; see [long-sweeps.md](long-sweeps.md).

## The ninth run: on c5b232b, after the fix of the purge lag

A model that had written none of the system repeated the shorter eighth run once, with the same seed, flags and layout. It was asked for 13 minutes, and ran on until its sixth burst was due. The record was not kept.

| seed | window | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 611093 | 20 s | 14.6 min | 3,689,044 | 4,209/s | 5.1M | 10.8M | 19 | 15 | clean, but see finding 19 |

56,352 requests had an unanswered attempt, and none had two outcomes. 74,336 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was 0.22 s after its
window, and the latest of an orphan 149 s. The reclaim lag was at most 102 s. Commits stopped for 8.2 s when the ledger lost power, 6.4 s when all storage did, and 14.9 s when every server did. No node stopped by itself.

**Faults,** on a timetable: power losses of one storage machine, a gateway, a relay, all storage, the whole ledger and, during a drain, every server; two killed leaders, a frozen and a wiped one; two one-way partitions
and a two-way one; clock jumps of up to a day; two wiped storage machines; three drains, each with an added node and a burst pending; and two rebuilds, each with a burst detached. Every collector was killed during
the second rebuild, which then took 132 s, and again as the last burst fell due. The status showed health after each fault or group of faults, and never claimed the promise during a rebuild.

**The purge lag never leapt to the database's age,** in a log of the status taken twice a second or in the record's 3,135 statuses. None said that the promise was not being kept. The database was over 10 minutes
old for the last drain, the last wipe and the loss of every server's power. Apart from finding 20, the lag's largest step was 12 s, as the stores restarted.

**Not covered.** 0feb47d, which came later and ends a slice of a scan after 4 s. Five ledger members, the default window, a moved member and a frozen gateway. The last collectors' outage came as the load ended. One export gave up, after every store had lost power.

### Findings

Neither breaks a promise. 039ead8 fixed 20. 89942c8 fixed 19 for a slow disk, but a machine that is short of CPU can still fall further behind (finding 21). The eleventh runs tested both.

19. **One slow store fell behind in freeing space, and did not catch up under load.** The purge lag stayed over a minute for the last 310 s of load, but for finding 20, and reached 251 s. It was 23 s some 50 s
    after the load, and then 0. The lag was real: that store, refilled after a wipe, held 337 MiB of dead bytes near the end, when no other held over 119. Its virtual machine had 16% of its processor time stolen, against 2 to 6% for the others.
    Exports and copying, which stop cleaning, took much of that time. The status called the promise at risk. The cleaner's budget grows as its backlog nears eight minutes; the run ended too soon to show whether that bounds the lag.
20. **The purge lag can be understated for a moment.** After every server restarted, it read 38 s between 126 and 127 s, while the slow store was up but catching up. The API's page says "the slowest store that is up",
    and the code counts only copies that serve. It also read 135 s between 198 and 185 s, for under 2 s, with every copy of that store serving. The cause of that was not established.

## The tenth run: on 0feb47d, which ends a slice of a scan after 4 s

A model that had written none of the system made one run, with the eighth runs' flags and layout and a new seed. The record was not kept.

| seed | window | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 450044 | 20 s | 10 min | 2,501,183 | 4,158/s | 5.1M | 7.7M | 13 | 12 | clean |

27,615 requests had an unanswered attempt, and none had two outcomes. 49,264 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was 0.25 s after its
window, and the latest of an orphan 78 s. The reclaim lag was at most 46 s, and the purge lag 82 s. Commits stopped for 12.1 s when the ledger lost power, and 13.2 s when every server did. No node stopped by itself.

**Faults,** on a timetable: a killed and a frozen leader; a one-way partition; a wiped storage machine; two drains, each with an added node and a burst pending; and power losses of one storage machine (in the first
drain), the whole ledger, and every server (in the second). The status showed health after each fault or group of faults.

**Two rebuilds** each met a detached burst and the million kept objects. Four busy loops competed for the cores of one storage machine during the first, and of two during the second. They took 27 and 37 s, and the status
never claimed the promise meanwhile. The second logged one new try of its audit, because a partition had no collector that had caught up.

**Not covered.** Nothing counts the slices that end by time, so the run does not show that any did. It does not repeat the one-core machines on which a rebuild failed to end. It had no clock jump, wiped or moved ledger member,
fifth member or default window. It was too short to test finding 19, or for an orphan to be 10 minutes overdue.

## The eleventh runs: on 7a7db2c, with a slow store and frozen collectors

A model that had written none of the system read the fixes of findings 18 to 20, and then made two runs side by side, once each, with the eighth runs' flags and new seeds. The layout was theirs too, with two
more ledger members in the longer run. The records were not kept. Reading found that the first fix of 18 told only the copies that were up, though a stall of 2 s marks a copy down. 7a7db2c mended that before the runs.

| seed | window | ledger members | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 934131 | 20 s | 3 | 16 min | 4,125,411 | 4,291/s | 5.1M | 12.3M | 22 | 20 | clean |
| 999856 | 10 min | 5 | 23 min | 5,844,976 | 4,230/s | 5.1M | 18.4M | 30 | 19, of up to 15.0M objects | clean, but see finding 21 |

107,288 requests had an unanswered attempt, and none had two outcomes. 133,293 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was 0.24 and 8.1 s after its
window, and the latest of an orphan 83 and 175 s. The reclaim lag was at most 64 and 63 s. Commits stopped for 10.1 and 10.4 s when the ledger lost power, and 11.8 and 12.2 s when every server did. No node stopped by
itself, and no export gave up.

**Faults,** on a timetable, in each run: power losses of one storage machine, all storage, the whole ledger and every server; killed, frozen and wiped leaders; a one-way and a two-way partition; clock jumps of up to a day;
a wiped storage machine; a frozen gateway; a rebuild with a burst detached; and a drain with an added node, a burst pending and a killed leader. In the shorter run a relay also lost power. In the longer run a member lost power
just before the leader was killed, and every collector was killed for 40 s. Its second drain met a burst that was due, and the loss of every server's power. The status showed health after each fault or group of faults, and never
claimed the promise during a rebuild.

**One storage machine was slow** for 15 minutes of the shorter run. Four busy loops shared its four cores, and its disk was capped at 456 operations and 36 MiB a second. That is 1.25 and 3 times what it had used
before. Its store kept up with the log in 98% of the statuses. **Collectors were frozen** in turn for 3 s, 22 times, whenever the status showed a sweep of 30,000 objects or more.

| finding | what the log of the status, taken twice a second, showed |
| --- | --- |
| 18 | Fixed. 15 freezes caught a sweep open. At least five of those sweeps were dropped, one of them a burst's. Each set was reclaimed 2.8 to 8.8 s after its freeze began, and `candidates_parked` did not rise. In both runs it rose only in the 11 s after a rebuild's window |
| 19 | Fixed for that slow machine. The purge lag swung with the exports, with a median of 68 s and no upward trend. It peaked at 128 s, and was over two minutes for 14 s in all. But see finding 21 |
| 20 | Fixed. In 7,282 statuses the lag never dipped and came back while the same stores were up and open. It did so twice while the slowest store restarted, as the API's page allows: 65, 45, 67 s and 127, 63, 134 s. It never leapt to the database's age, and no status said that the promise was not being kept |

**Not covered.** e57c464, which came later and starts no sweep until a new index has been audited. The shorter run's second drain never began, because a power loss ended the script that waited for its burst. Seven freezes came
after their sweep had ended. No freeze was aimed at a search, and no collector was killed for good in mid-sweep, so claims that nobody drops were not looked at. No ledger member was moved.

### Finding

It breaks no promise.

21. **The purge lag reached 361 s on machines that were short of CPU, under long exports.** In the longer run, where no machine was slowed on purpose, it grew by a second each second for over five minutes, and did not level off.
    The lag was real: two stores held up to 330 and 486 MiB of dead bytes. Their virtual machines had 41% and 20% of their processor time stolen. Exports of 14 million objects stopped all cleaning for two thirds of that time, which also had
    two power losses and a drain. In the next gap between exports, with the collectors down for part of it, the lag fell below 70 s within 35 s. The status showed the lag throughout.

    In one gap of 40 s the slowest store moved bodies, but punched nothing until the last 8 s. By the code, `Cleaner.clean` repacks up to 256 regions before its first punch, and waits for the loop's budget for each, which 89942c8 does not
    hurry. That this is the cause is an inference. Whether such a store's lag stays under 10 minutes was not shown. The manual now names both conditions.

## The twelfth run: on e57c464, which starts no sweep until a new index has been audited

A model that had written none of the system made one run, with the eighth runs' flags and layout and a new seed. It was asked for 12.5 minutes, and ran on until its sixth burst was due. The record was not kept.

| seed | window | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 745335 | 20 s | 13.5 min | 3,431,205 | 4,234/s | 5.2M | 10.6M | 19 | 16 | clean |

34,440 requests had an unanswered attempt, and none had two outcomes. 68,869 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was 0.23 s after its
window, and the latest of an orphan 131 s. The reclaim lag was at most 76 s, after a pause, and the purge lag 87 s. Commits stopped for 9.9 s when the ledger lost power, 13.3 s when every server did, and otherwise for
at most 2.1 s. No node stopped by itself, and no export gave up.

**Faults,** on a timetable: four killed leaders and two frozen ones; a one-way and a two-way partition; clock jumps of up to a day; a wiped storage machine; two drains, each with an added node and a burst pending; and
power losses of one storage machine, the whole ledger and, during the second drain, every server. The status showed health after each fault or group of faults.

**Two rebuilds** each met a detached burst. An undisturbed one can end before anything is due, which would test nothing, so both were made to outlast the window. The status never claimed the promise during either.

| rebuild | took | new copies served while work was due | sweeps retried, and rows read, by the new copies | reclaiming resumed |
| --- | --- | --- | --- | --- |
| Four busy loops on each of two storage machines | 38 s | for 15 s | 0, 0 | within 1 s |
| The leader killed during the build; the next leader and every collector killed as its audit began | 66 s, with a second build 20 s after the collectors were back | for about 15 s | 0, 0 | within 2 s of the end of a hold, which lasted 56 s more |

The old copies retried 125 and 204 sweeps just after the order, before they were replaced.

**Not covered.** a47b09d and cf262ed, which came later. Five ledger members, the default window, a wiped or moved member, and a slow disk. No orphan was old enough to be 10 minutes overdue.

### The manual's long commands

The same model ran 24 of them once each, as written, from the release archive on 8-core machines with 24 GB of free disk: 20 benchmarks, two chaos runs, a second check of one record, and 100,000 seeds.
All passed but two. `rescue` filled the disk while it loaded its graph. `throughput` met finding 22, and was not run again.

### Findings

Neither breaks a promise.

22. **A new cluster lost a ledger member in its first election,** to [two writers of one vote](library-assumptions.md#two-writers-of-one-vote). It did not happen in 102 further starts. a47b09d is the fix.
23. **Three of those 102 starts found a port taken.** `--port 0` picks from 15,000 to 32,000, which it takes to be below the ports of outgoing connections. On these machines those were 16,384 to 32,767. That such a
    connection took the port after it was probed is an inference. It now picks below 16,384.

## The thirteenth run: on cf262ed, with many elections

A model that had written none of the system read a47b09d and cf262ed beside Ratis's source, and made one run, with the eighth runs' flags and layout and a new seed. The record was not kept.

| seed | window | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600008 | 20 s | 10 min | 2,336,879 | 3,887/s | 5.1M | 7.6M | 14 | 12 | clean |

29,065 requests had an unanswered attempt, and none had two outcomes. 46,006 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was 0.25 s after its
window, and the latest of an orphan 79 s. The reclaim lag was at most 78 s. No node stopped by itself, and no export gave up. Seeds 11,000,000 to 11,099,999 of the simulator were clean on the same commit.

**Elections.** Six leaders were killed, five frozen and ten cut off, eight of those by splitting the ledger three ways. For 42 s the members also had slow disks and links. The whole ledger was killed twice, lost power
once, and lost it again with every server; each stopped commits for 9.6 to 11.5 s. That made 25 new leaders. Each member's `raft-meta` was read every 4 ms, and showed no term that went back and no second vote in a term.

**Other faults,** on the same timetable: two drains, each with an added node, a burst pending and a killed leader; a rebuild with a burst detached, through the ledger's power loss; a one-way partition; a wiped storage machine;
and a power loss of another. One storage machine was as slow as in the eleventh runs, for 9 minutes. The purge lag had a median of 59 s meanwhile, and peaked at 115 s.

**Not covered.** The pre-vote settled nearly every election: only two terms had rival candidates, one of them the first. So the run shows that a47b09d does no harm, and not that its race occurred. Nothing counts the cleaner's
visits that end by time, and finding 21's long exports were not repeated. The run had no clock jump, wiped or moved member, fifth member or default window, and no orphan old enough to be 10 minutes overdue. 190ad06 came later.

### Observations

None breaks a promise.

- **`healthy` can flicker while a member catches up.** It allows a member to be 3 s behind. After a cut of 4 s it was true for about 1 s and later for 2.5 s, and false again after each, before that member had finished copying the
  leader's state. The leader was cut off for 4 s between the two, with the status unhealthy, and commits stopped for 7.0 s.
- **The rebuild's burst went 71 s after the new index's window.** Three changes of leader, the wipe and the one-way partition fell in that time, and such faults start a sweep again. The status showed the lag. The other bursts took 2 to 12 s.
- **A new leader's first status can understate the purge lag.** Twice it listed stores that it had not yet heard as down, and left them out: 18 s for 47 s, and 68 s for 101 s. The next status was right.
- **By reading, `VoteFile` locks the file and not the term in memory.** A candidacy that was overtaken can still raise the term once more. It has been shut down by then, and cannot lead.

## The fourteenth run: on 190ad06, with five members and many fresh starts

A model that had written none of the system made one run, with the eighth runs' flags and a new seed. The layout was theirs too, with two more ledger members. The record was not kept.

| seed | window | under load | commits | rate held, of 4,400/s | live in the end | reclaimed | commits of 32 MiB | exports checked | checker |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 220986 | 20 s | 8 min | 1,943,391 | 4,034/s | 5.2M | 6.0M | 10 | 8 | clean |

22,068 requests had an unanswered attempt, and none had two outcomes. 37,590 commits named a reclaimed or uncreated id, and all were refused. The soonest sight of a reclaimed object was 0.26 s after its
window, and the latest of an orphan 33 s. The reclaim lag was at most 32 s, after a pause, and the purge lag 99 s. Under load, commits stopped for 9.6 s when the ledger lost power, 10.5 s when every server did,
and otherwise for at most 1.6 s. No node stopped by itself.

**Faults,** on a timetable: three leaders were killed, two frozen, two cut off (one of them one way), one wiped, and one lost power. One storage machine was wiped, and another lost power. There were three drains, each
with an added node and a burst pending. The first met a killed leader, the second the loss of the ledger's power, and the third that of every server's. All three ended, and the status showed health after each fault or group of faults.

**Fresh starts.** Meanwhile two more 8-core machines ran `up --port 0` and `down` 94 times, each in a new folder. None failed, and each had all 11 nodes running. Their ports lay between 10,194 and 16,269, and those of
outgoing connections again began at 16,384. At finding 23's rate, 94 clean starts have a chance of 6%. At finding 22's, about one in 125, they have a chance of 47%, so they say little about that fix.

**Not covered.** A rebuild, a clock jump, a moved member, a slow disk and the default window. No orphan was old enough to be 10 minutes overdue. The timetable slipped while it waited for bursts, so one more freeze and
one more kill of the leader came after the load. One export gave up, 60 s after every store had lost power.

## The manual's two long runs, again

The author ran both as written, on one saturated machine. Their rates and stops say little.

| seed | commit | commits | rate held | result |
| --- | --- | --- | --- | --- |
| 301 | e57c464 | 7,771,931 | 4,295/s | clean. The check took about 15 minutes |
| 205 | e57c464 | | | **no verdict.** Other jobs' mount namespaces held its disk image, so after a power loss it stayed shut down and no node could start. It was stopped by hand |
| 205, in a mount namespace of its own | cf262ed | 2,557,889 | 2,386/s | clean. The slower run dealt fewer faults than the one in the manual |

It was a wrong guess that the machine could carry three such clusters at once. Two filled it, so the benchmarks beside these runs count only for their checks, which passed.
The first `rescue` among them was stopped by hand as the disk filled.

## Tests that were changed after they failed

| test | verdict |
| --- | --- |
| `LedgerTest.aNewLeaderTrustsNoOlderValidation` | Right, and as strict. It had demanded a refusal though nothing had changed, which nothing promises. It now has a conflicting commit before the restart, which only the rule under test can notice |
| `SpaceStoriesTest.coldScattered…` | The first change was looser: it took the explain history off one side only, and nothing bounded that history. As strict now that both sides leave it out and `RingTest` asserts the bound |
| The oracle's `Answers` (fbc32bd) | Right. It drops only the inference that whoever saw an object reclaimed must also see earlier commits that nobody was told of. It still catches a reclaimed object that comes back |
| `Stage` (6883484) | **Looser; now strict** (b70dd1b). A node that falls silent after its drain rightly joins as new, so chaos must drain it again. But it did so for any node once seen empty, even one that the fault never touched. With a planted fault, a new leader that forgets drains, that version passed and b70dd1b fails. With 5862754 taken out and the draining nodes killed, b70dd1b fails too |
| `Cohort` (60da919) | Right, and as strict, by reading. It counts a page as returned once both its ends have changed. That would flatter a store that overwrote pages in place, but this one writes only to pages that it has punched, and punches only whole pages. A cohort's body that moves into such a page is found by the second search. As before, the pages that moved neighbours take are not subtracted |
| `Stage` again (1c430d3) | As strict, judged by a model that did not write it. Only a node that the status showed empty within 3 s of being silenced is drained again. The planted faults were not run on it |
| `PunchStoriesTest` (11b115e) | Stricter, judged likewise. It has one partition, so that the punch follows a move, and asserts that no read is damaged. The mutant now fails it |
| `SpaceTest.onlyALargeReadWaitsForMemory` (ae35309) | Right, and stricter, judged likewise. A read now reserves four times its answer on purpose. A range became an exact figure, and a small read must still reserve nothing |
| The mutant `check_after_wait` (27f60ba) | As strict, judged likewise. It follows a refactoring, and still skips the check for exactly the commits that met a seal. Applied to fea35eb it fails 11 of 30 seeds, the lowest being 5 as before; the real code passes seeds 0 to 59 |
| The chaos tool (7e75535 to 361f1cf) | Stricter, judged likewise, by reading. It gains rules, and loses or widens none. A body's hash has 38 bits and not 40, and `Vigil` may start reading 50 ms later; neither matters. Its limits: the rule on counts cannot tell which orphans went, and an export that gives up is listed and not judged |
| `Bench`'s wait for a bootstrap (9cc30b2) | As strict, judged likewise. It waits for health, which is false until the index is built, since a blocker now stays for a window |
| `Cohort` again (2a450f6) | As strict, judged likewise, by reading. It looked for marked bodies before the stores' first save. It now waits 30 s for one, and fails as before if none comes |
| `DanglingReferenceTest` (3f006f2) | As strict, judged likewise. It predates finding 11's fix, and now waits out a new index's window. Both assertions are unchanged |
| The mutant `pin_while_copied` (f421215) | As strict, judged by a model that did not write it. 20,000 seeds no longer caught it, so it now has a story. On seeds 1 to 10 the real code passes and the mutant fails |

## The fifteenth run: on 07f828e, with faults in early sweeps, freeing, a copy and a build

This check was model-run, by a model that had written none of the system. It made one run, after a rehearsal on 6c47bde whose load met no fault. The record was not kept.
**The six numbered promises were kept. One promise of the manual was broken: a preview overstated a subtree (finding 24).** So the checker exited with 1.

**Layout.** Three ledger members of 2 cores, five storage machines of 3, two gateways of 4, and 8 cores for the clients, all virtual machines. There were 20 partitions and a 60 s window.
The flags were `--seed 346483 --rate 4600 --burst 500000 --duration 12m`, with exports. The seed was picked beforehand for its short pauses and holds, since each of those ends all early sets.

**Rate.** The run made 2,575,470 commits in 721 s, or 3,570/s. **That is short of the 4,000/s that the check was meant to hold.** The first 550 s held 4,190/s, faults included. After the ledger lost power,
the rate was about 2,000 to 3,200/s even while the status was healthy, and it did not recover before the load ended. The cause was not found. Cold JVMs on 2-core members may be it, since one was at 100% just after
its start, but an index build had also just ended. Commits stopped for 18.8 s when the ledger lost power, 32.8 s when every server did (the longest in the manual is 22 s), 5.0 s when the storage machines did, and otherwise for at most 2.4 s.

### The promises

| from | promise | verdict |
| --- | --- | --- |
| 1 | Nothing reachable inside the window is deleted or unreadable | Kept, in 42M observations. The soonest sight of a reclaimed object was 0.30 s after its window |
| 2 | A commit that references a deleted object is refused | Kept. All 49,164 that named a reclaimed or uncreated id were refused |
| 3 | An acknowledged commit survives, and is analysed once | Kept. 42,191 requests had an unanswered attempt, and none had two outcomes |
| 4 | The collector resumes: nothing skipped, no double delete | Kept. All 5,362,244 orphans went and were counted once, and 520,161 objects stayed. The audits that finished were clean |
| 5 | Orphans go within 10 minutes, or the status says so | Kept. The latest sight of an orphan was 139 s after its window. The stores ended with 452 MB on disk for 415 MB of bodies |
| 6 | No file holds a reclaimed or expired body after 10 minutes | Kept at the end of the run; see below |
| manual | `preview` tells the truth | **Broken,** in 1 of 16,758 rows |
| manual | Pauses, holds and longer windows keep what they should; `explain` is true; an export is one snapshot; the Java client fails no call | Kept. 15 exports were checked |
| manual | The cluster heals by itself | The status showed health after each fault or group of faults |
| changelog | A large detach is swept inside its window, and goes as that ends | Kept. Four of the five bursts were listed with their size 8 to 10 s after the detach, and went within about 2 s of the due time that the status gave. On the clients' clock that was 0.6 to 3.6 s after the window, and 38 s for the fifth, which met the outage of every server and a lengthened window. The fourth was detached during the build. A hold ended its early set, and it went 5 s after the hold |
| changelog | A condemned set outlives elections, its coordinator and its witnesses | Kept. Those four sets kept their ids through every fault below, even the power loss of every server |
| changelog | A large search is shared, and outlives any collector | Searches were spread, but **the loss of a worker went untested**: `search_shares_replaced` stayed 0, as a search took about a second. One search was resumed, after the ledger's power loss |
| changelog | Stores prepare a set's space, and return it within seconds; everyday garbage waits 3 s at most | Faults during both did no harm. **The times went untested**: exports, which stop freeing, ran often. The purge and erasure lags peaked at 107 s, and the status showed them |
| changelog | Each pause stands by itself, and a hold can start at a TID | Kept, in a script after the run. Two pauses and such a hold outlasted a power loss of the ledger and the storage machines. A bare `resume` was refused. After both pauses the older orphan went, and the newer stayed until the hold was released |
| changelog | An index build is safe under faults | The build ended about 45 s after the order, through three faults. Nothing was reclaimed, and the promise showed as suspended, until a window had passed |

### The faults

Times are seconds from the start of the client, whose own clock is 2 s behind. Bursts were detached at about 122, 242, 362, 482 and 602 s. Killed nodes started again after 1 to 6 s.

| time | fault | what it met |
| --- | --- | --- |
| 70 | A gateway is killed | |
| 136, 142 | A collector is killed, and then the leader | The first burst's closed set |
| 160 | Every collector is killed | The same set |
| 187 | A store is killed | Its freeing, just after the Execute |
| 252 | A collector is killed | The second set, before its bytes were counted |
| 266 | A storage machine loses power | That set, while stores prepare it |
| 285 to 295 | The leader and a storage machine are cut off | The same set |
| 307 | Every storage machine loses power | Its freeing, within a second of the status showing the Execute |
| 382 | A storage machine loses its disk. Its link is held to 100 Mbit/s until 423 s | The third set |
| 398 | Another store is killed | The copying of partitions |
| 410 | The emptied machine loses power | Its copying. The third set was executed before that had ended |
| 453 to 461 | The leader and a storage machine cannot send to the others | A pause |
| 478 | `winnow rebuild` | |
| 482, 485, 490 | A collector is killed, then the leader, and a storage machine loses power | The build |
| 552 | Every ledger member loses power | The fourth set |
| 622 | The leader freezes for 6 s | The fifth set |
| 647 to 650 | Every server loses power | The same set |
| 703, 704 | Two stores are killed | Its freeing |

No node stopped by itself, and no status showed an alarm or a lost body. Two exports gave up, each after every store had lost power, which the manual allows. The first took 60 s to do so.

### Erasure

`chaos --url` does not search files, so a script did. It looked in every file of every node, logs included, for the mark at the start of each body, and then read each id that it had found.
About a minute after the last orphan went, the stores held 1,560,381 marks, against 1,560,483 for three copies of the live objects. None was of a reclaimed object, and no store had two versions of one. The gateways and ledger members held
none. As a control, a search of one store just after the load found 87,623 bodies that were reclaimed by the time it read their ids.
It cannot see the rest of a body whose first 16 bytes are gone or split.

### Finding

24. **`preview` gives one top the size of a whole early set.** Between 187 and 198 s it listed object 134781 with 33,340 objects, as counted exactly, which is more than the orphans below it. `Borrower` drops seven boxes
    with 33,333 cards in one commit, which makes 33,340, and a box holds at most 5,000. The status listed an early set of that size under the same top, each time that the boxes were dropped. So the set of one commit's several tops seems to be shown under one
    of them. That is an inference from the numbers: the code that makes the row was not traced. Nothing was deleted wrongly. But the manual says that relinking `TOP` undoes the detach, and here that would save one box of seven.

### Not covered

A kill of the leader at a seal was planned, but its trigger never fired.
The run had no clock jump, full or slow disk, damage, drain, emptied ledger member, fifth member, relay, largest commit, import, sweep limit or upgrade from 0.1.0. It did not use the default window, and no orphan was
old enough to be 10 minutes overdue. Commits after 07f828e were not run.

Finding 24 was as inferred. `preview` now gives an early set's count only if the set has one top. The check has not been repeated since.

Two ten-minute runs on one machine at `07f828e` never ended, through a fault of the test. Its operator repeated a `pause` without a ticket, which added a second pause, and then sent a bare
`resume`, which is refused while two stand. It now takes a ticket (`0dcee2b`).

## The sixteenth runs: with read errors

`--fail-reads` attaches strace to nodes, and fails one in 1, 2, 3 or 10 of each thread's reads of their files. The record says how many failed, because at first a ledger member often met none: it
reads little, and the interval was as long as 30. At a start the first listing always failed before any log was read, so a start now gets one kind of call at a time. A node stopped at its first failed read of a
table, a log or a folder, and started again with nothing dropped. A store whose segments failed up to 11,574 reads went on while the other two were emptied in turn, and no body was lost.

Each run asked for 4,000 commits/s, but for the fifth, which asked for 1,500. **None held its rate**: the clients and 11 to 13 nodes shared cores that were full, and the virtual machine's host took a third of them at times.
No promise was broken.

| seed | at | cores | flags beside `--fail-reads` | seconds | faults; with read errors | commits/s |
| --- | --- | --- | --- | --- | --- | --- |
| 401 | before 0651aa5 was rebased | 8 | the three read faults only | 269 | 9; 9 | 3,714 |
| 402 | before a26b099 was rebased | 8 | `--burst 200000 --cut-links --own-disk` | 701 | 12; 1 | 2,451 |
| 403 | 7acdb4b | 8 | | 611 | 9; 1 | 2,955 |
| 404 | 52921a1 | 8 | `--burst 200000` | 618 | 5; 0 | 2,355 |
| 405 | 52921a1 | 6 | read faults and damaged segments only | 371 | 12; 7 | 1,321 |
| 406 | 52921a1 | 6 | | 705 | 18; 2 | 1,848 |

They showed that copies and checks got only the pacer's least share on a full machine: an emptied store took 50 to 90 s to count again, and in seed 404 replacing the stores in turn took 378 s. 4f42f29 gives them a third; these runs came before it.

**The slow commits after the ledger's restart** in the fifteenth run are probably the compiler's. On six busy cores at about 3,500 commits/s, three warm members used 1.2 cores between them, 0.07 of it compiling.
All three were then killed. They used 3.3 cores in the ten seconds in which commits came back, 1.4 of it compiling, then 1.6 to 2.3 for 90 s, and were back at 1.2 after two minutes. A leader with two cores has
little room for that, and that run's load ended 170 s after the restart. It was not repeated on such machines. The 33 s stop did not recur: with every node killed, commits stopped for 19 to 24 s.

**Changed tests,** judged by a model that did not write the changes.

| test | verdict |
| --- | --- |
| `HoldStoriesTest` (18eabba) | Looser: a lag of zero became one under 500 ms, which a slow growth would pass. It must now be the same a minute later |
| `SlowStoreStoriesTest` (3bbc006) | As strict. The disk is slower and the bound is the same. Without the rule that it guards, the lag is 169 s against the bound of 125 s |
| `RowTableTest` | Stricter: it keeps every case, and adds far-apart ids, wide rows and scans from the middle |
| `RegionTest` in `testkit` (8312efc) | Looser: it no longer compared a region's size with its plan's, and left the new shape out of the test of reach. Both are back |
| The fleet test (39c697a) | As strict. It kills three roles again and again, though no longer both nodes of one machine for certain |
| `Warden` (0dcee2b) | No check changed. Its pauses no longer go without a ticket; its other orders still do |

`NettyVersionTest` fails on 0.1.0, which has 4.2.7.

## The seventeenth run: on 4b30cc1, with the feed, a backup, exports in passes, streamed copies and ranks

This check was model-run, by a model that had written none of the system. It made one run, with no rehearsal, and the record was not kept. **No promise was broken.** One changed test no longer guards its rule (finding 25).

**Layout.** Three ledger members of 2 cores, ten storage machines of 1, gateways of 2 and 1, a relay, a machine for `winnow backup --base-every 3m`, and 4 cores for the clients, all virtual machines. There were 32 partitions and a 5 s window.
The flags were `--seed 1107 --rate 1000 --burst 100000 --live 200000 --duration 8m`, with exports. The run made 401,476 commits in 482 s, or 833/s with the outages, which is a fifth of the production rate.

| from | promise | verdict |
| --- | --- | --- |
| 1 | Nothing reachable inside the window is deleted or unreadable | Kept, in 7.3M observations. The soonest sight of a reclaimed object was 0.39 s after its window |
| 2 | A commit that references a deleted object is refused | Kept, in 6,171 commits |
| 3 | An acknowledged commit survives, and is analysed once | Kept. 4,962 requests had an unanswered attempt, and none had two outcomes. 2,791 checks of referrers were exact |
| 4 | The collector resumes: nothing skipped, no double delete | Kept. All 860,384 orphans went and were counted once, and 308,064 objects stayed. The audits that finished were clean |
| 5 | Orphans go within 10 minutes, or the status says so | Kept. The bursts went 3, 77 and 172 s after their windows, the last through a power loss and a build. The stores ended with 277 MB on disk for 251 MB of bodies |
| 6 | No file holds a reclaimed body | Kept, six minutes after the last orphan went. The stores had 924,162 marks, all of live objects, and the ledger members and the relay had none. Gateways were not searched, nor were expired versions looked for |
| new | The change feed has every commit once, in order | Kept, in 51,042 observations |
| new | An export is one snapshot, also if it takes several passes | Kept, in 13 exports. At least five had a second pass |
| new | A backup outlives kills and power loss, names its gaps, and restores each TID that it covers | Kept. It named three gaps, and covered the last commit. Its states at eight TIDs, mostly edges of its stretches, equalled the graph. One was also restored into a new cluster and exported, and was equal too |
| new | A new copy comes by stream, and outlives a restart | An emptied store lost power while it copied, and its copies were whole 63 s after the loss of the disk. Reads and final counts were exact. Whether it resumed or began again was not looked at |
| new | Ranks leak nothing | Kept, as promise 4 shows. At least 4,193 ranks were lowered |
| manual | Pauses, holds, `explain`, `preview` and the Java client | Kept. Finding 24 did not recur in 5,401 observations |

`chaos --url` runs no backup and searches no files. A separate program did both with the tool's own code, and gave the restored states to the checker beside the record.

| seconds | fault | time with no commit |
| --- | --- | --- |
| 45, 108 | A gateway is killed, and then the relay | |
| 60, 212, 345 | The backup's machine loses power twice, and then the backup is killed | |
| 72 | The leader is killed, and a second later its successor, which was not planned | 1.6 and 14.9 s |
| 88 to 100 | A storage machine freezes | |
| 126, 130 | A collector is killed, and a storage machine loses power | |
| 145 to 155 | A follower, a gateway and a storage machine are split off | 1.4 s |
| 175, 195, 203 | A storage machine loses its disk, another store is killed, and the first loses power | |
| 230 to 237 | The leader freezes | 1.6 s |
| 250 | Every collector is killed, just after the second burst fell due | |
| 275 to 284 | A follower and a storage machine cannot send to the others | |
| 300 | Every ledger member loses power | 18.2 s |
| 368 | Every storage machine, the relay and the backup lose power, as the third burst falls due | 11.1 and 2.5 s |
| 425 to 465 | `winnow rebuild`. During the build a collector is killed, a follower and a storage machine are split off, and the leader is killed | 1.2 s |

No node stopped by itself, and the cluster was healthy 23 s after the load ended. It was often not yet healthy when the next fault struck, so recovery from each one was not checked.

**Not checked.** No partition cut off the leader. The window was too short to aim at early sweeps, and no orphan was 10 minutes overdue. The run had no clock jump, full or slow disk, damage, drain, emptied ledger member,
largest commit, `restore-subtree`, fault during a restore, or upgrade from 0.1.0. Commits after 4b30cc1 were not run.

### Changed tests

25. **`SlowStoreStoriesTest` is looser.** It lost its exports, and its disk became twice as slow. With the hurry taken out of `Pacer.diskShare` it still passes, with the very same worst lag, 77.9 s against the bound of 125 s.
    Its earlier form failed without that rule. `PacerTest` has no case of late disk work either.

| test | verdict |
| --- | --- |
| `RebuildStoriesTest`, 6 rows in place of 5 | As strict. The count is still exact, and is 56 without the hints |
| `RankStoriesTest`, in place of `SharedWalkStoriesTest` | Stricter: it allows 14,000 rows where 72,000 were allowed. It now waits for `StartRanks`, so it no longer covers a list that is older than the ranks |
| `HealthStoriesTest`, with a stalled disk in place of a pin | The bounds on both lags are the same. The purge lag has longer to return to zero, 150 s, since one stalled step may take 120 s |
| `SpaceTest`, likewise | As strict. No assertion changed |
| `Exporter` in chaos | A little looser. It lets an id come again anywhere, but the format allows that only after a `later` record. An export that repeats an object inside one pass used to fail, and would now pass |
| `PacerTest` | As strict for the new rules, mostly with narrower bounds. Late work must get 90% of the usual share, not more than it, because that share is now the whole lane. The case of late timers went with its mechanism |

Only the first of these, and finding 25, were tried against changed code. The others were judged by reading.

Both were tightened afterwards, by a model that had not made this check. `PacerTest` has the missing case, which fails without the hurry. `Exporter` again counts an id twice if it comes twice in one pass.
