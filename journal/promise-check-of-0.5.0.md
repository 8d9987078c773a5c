# The promises of 0.5.0, checked against a record of calls

An independent tester (a model that wrote none of the system) listed the promises again, from the brief, the manual and the list for 0.4.0. It recorded every call of many clients while real nodes failed, and checked the record.
The recorder and checker are the Go program of [the earlier checks](promise-check-of-0.3.0.md), which is not in this repository. It uses only the JSON API, and shares no code with Winnow or with `chaos`.

**No commit was lost, and nothing was reclaimed early or twice.** Three wrong answers were found and fixed, and are listed [below](#findings).

## What the recorder gained

- Editors commit with named tokens. Other tokens are added, tried on every gateway, and revoked or left to expire.
- `log`, the trash's orders and searches, `relink-commit`, `plan-undo`, `plan-approval`, `mayDetach` and `skipConflicts`.
- Ledger members are added and removed beside kills, freezes and cuts. `repair-after` goes down to 10 s, racks go into `maintenance`, and single partitions are rebuilt. Nodes also get SIGTERM.
- Stale checks stand beside current ones in different parts, and edits that change nothing race with undos.
- Further editors, each in a folder of its own, make up for the commits that outages cost. So the mean rate can be the one that was asked for.

**The checker can fail.** It plants 95 lies in copies of a record, one at a time, and the intended rule must catch each. 23 are new. A lie has no place if the record lacks such a call. Two need exactly three stores, and never had one here.

## The runs

Each had five stores, with the clients on the same cores, and a window of 5 to 15 s. Faults hit one node, the leader, a whole role or all nodes, up to three at a time.
These had six cores of a crowded machine, where restarted JVMs took most of the CPU. So from the second on, those nodes ran without Java's optimizing compiler. Rates include the outages.

| run | at | seconds | commits | a second | reclaimed | faults | lies caught | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `ade5d477` | 219 | 61,461 | 280 | 184,305 | 15 kills and SIGTERMs, 3 freezes and cuts, 1 old disk, 7 changes of members | 86, and one missed | the checker's (a) |
| 2 | `28c2b17b` | 365 | 364,545 | 1,000 | 553,103 | 28 kills and SIGTERMs, 14 freezes and cuts, 6 old or empty disks, 11 changes | 89, and two missed | the checker's (b) and (c) |
| 3 | `bf014452`, with one to three ledger members | 306 | 116,333 | 380 | 252,194 | 39 kills and SIGTERMs, 28 freezes and cuts, 6 old or empty disks, 10 changes | 89 | the checker's (d) and (e) |
| 4 | `e9de1456` | 426 | 255,891 | 600 | 504,942 | 52 kills and SIGTERMs, 75 freezes and cuts, 6 old or empty disks, 2 drains, 18 changes | 90 | nothing. Its log showed finding 3 |
| 5 | `2184ed55`, with one to three ledger members | 340 | 146,534 | 431 | 276,674 | 59 kills and SIGTERMs, 26 freezes and cuts, 6 old or empty disks, 12 changes | 90 | the checker's (b) and (f) to (h) |
| 6 | `175ed705` | 186 | 69,383 | 374 | 142,723 | 28 kills and SIGTERMs, 14 freezes and cuts, 3 old or empty disks, 6 changes | 88 | the checker's (i) |
| 7 | `2c5d12a2` | 322 | 73,589 | 228 | 235,795 | 9 kills and SIGTERMs, 16 freezes and cuts, 1 old disk, 9 changes | 89, and one missed | nothing |

One more run, at `1de8b7d5`, is void. It had 560 editors while the test suite took most of the CPU, and made 66 commits a second. The client that follows the feed fell over a minute behind and lost its place.
So the model lacked 12 commits, and many rules broke. The seven of those that reads showed were all relinks whose calls had got no answer, which only the feed reveals.

### The last run, after the last fixes

It ran on `6553f952` with all 32 cores, the default JVM options, 1024 MiB a node, three gateways and eight partitions, and was asked for 4,000 commits a second. Other work had the cores in about its first half minute.

**It passed: none of the 160 rules that it judged was broken.**

| | |
| --- | --- |
| Commits | 680,243 in 175 s, or 3,894 a second with the outages and the wait for the last calls. The most in one second were 9,367 |
| Faults | 12 kills, 4 SIGTERMs, 11 freezes, 17 cuts, one lossy link, one old and one empty disk. Also three changes of members and a rebuild |
| The longest stop of commits | 6.0 s |
| Reclaimed | 784,422 of 1,171,984 objects, none before its window's end |
| Lies | 89 were caught, and none was missed. Six had no place |

Pauses, holds and the rebuild suspended reclaiming for much of the run. The reclaim lag rose to 122 s, and was 0 about 20 s after the load had ended.
The rebuild came after 72 s, so most rules of the sweep limit judged only the time before it. Whether a complete preview has every detach was judged only in earlier runs.

### Where the checker was wrong

The four rules that broke before these runs have [a page of their own](bugs/checks-that-failed-late.md). These broke here, and each was judged against the manual:

| | what it took for a fault | the rule now |
| --- | --- | --- |
| a | `log` counted a drop, though the same commit linked the object to itself | That is no move |
| b | For an edit or a transaction in parts, `log` counted a repeated reference once | Either count will do for those |
| c | `plan-approval` counted more than the commit had cut off | Its orphans may keep older ones. It may count all that they reach and the root does not |
| d | A question ended by itself, and its orphans went | Their tops had gone under a higher limit, and the rest was within the new one. While a top is left, the rule is as before |
| e | `ledger add` was a `CONFLICT` | An earlier attempt with its ticket had been refused, while the only member was cut off |
| f | A token was called expired 2.8 s early, just after all members had been killed | A gateway dates the leader's time from its question, so a late answer errs toward refusing. Near a fault, 5 s more are allowed |
| g | An undo past its window was refused with no need | That is a [known issue](bugs/any-later-drop-refused-an-undo.md). It is counted, and fails no run. Inside the window the rule is as before |
| h | A frozen collector exited, and the status was healthy during its freeze | Unchanged. It had got SIGHUP as the shell that started the run ended, and was started again |
| i | A `relink` committed, though the parent had the reference | An editor had linked it during the call, so the relink's edit changed nothing. The list must still have it once |

Two of the missed lies were planted or looked up wrongly. That of run 7 probably was too: it changed bodies, and could land in replies of `versions`, which have none. Its record was deleted too soon to tell.
One of run 2 showed a real gap: only the 150 largest detaches were compared with the limit, so a needless question could pass. The 30 smallest that are asked about now are too.

## Findings

1. **A stray founder denied a commit.** A ledger grew from one member to three, and finished a prepared transaction. The founder then got its old disk back, alone. It rightly took no commit, but answered `abort` with TID 0. [Fixed](bugs/once-lone-member-undid-commits.md), and tried again.
2. **It also served old bodies,** if one store of three was as old. Fixed with the first.
3. **The erasure lag was too high,** 335 s for about 180 s, after stores had restarted while versions were kept for an undo. [Fixed](bugs/three-figures-of-the-status.md#kept-versions-shared-one-date).
4. In (d), the status asks for an approval for a second or two, with the detach's first size. That keeps objects longer, and was left.
5. Twice, ten seconds after the limit had been raised, the status still said that work keeps failing with `AWAITS_APPROVAL`. The backlog was gone within 20 s more. It was not followed up.

These tries on real processes found nothing:

- A revocation was lost in a forced recovery, and in a restore of every disk. The token was sent without a pause from before the start, and was never taken.
- A follower was frozen while the primary committed in parts. `promote` refused, and had every commit once the follower ran again.

## The promises

"Record" means that rules of the checker judged it in these runs. About half of the list was not checked here, since this recorder makes no power loss, clock jump, full or damaged disk, and has no gRPC, client library, command, backup or upgrade.
The test suite and `chaos` cover most of that. [The guarantees](../docs/guarantees.md#failures-that-are-not-survived) and [the known issues](../docs/known-issues.md) list the exceptions to the promises.

### The brief

| | promise | check |
| --- | --- | --- |
| B1 | An object reachable at any transaction inside the window is never deleted or unreadable. | Every sight of a reclaimed object is a window after its last use, given the orders. Orphans and snapshots are used just as their windows end |
| B2 | A commit that references a deleted object is refused. No dangling reference is stored. | Nothing that was seen reclaimed is later read, linked or checked, nor is anything that refers to it |
| B3 | An acknowledged commit survives any crash, and is analysed exactly once. | Each read equals the model. In the end every id is read |
| B4 | After a crash the collector resumes where it durably was, skips nothing and deletes nothing twice. | In the end just the orphans have gone, the totals are exact, and the audit is clean |
| B5 | Orphans are reclaimed within 10 minutes of the window's end. | No due orphan is seen so late. Waits count from the last suspension |
| B6 | A lagging collector reports the lag and waits. When unsure, it keeps. | The lag is compared with the oldest due orphan that was seen afterwards |
| B7 | Collection is continuous, with no downtime and no full scan on the hot path. | Only that orphans go while commits do |
| B8 | A durable index of referrers follows the commits, at exactly a TID. | As T9 |
| B9 | Whole subtrees and cycles go. An object with another live referrer stays. | As B1 and B4, with cycles and shared objects |
| B10 | A full collector occasionally audits for missed orphans. | As O16 |
| B11 | Orphaning 50 million objects at once stalls neither commits nor analysis. | None |
| B12 | An object with 3 million referrers is no hot spot. | None |
| B13 | A re-link while the collector decides is accepted with all below it intact, or refused. | A quarter of all detaches are used again as their window ends |
| B14 | It is in Java, for 14 billion objects, 64 nodes, 900 clients and 4,000 commits/s. | Only the rate, in the last run |

### Transactions and reads

| | promise | check |
| --- | --- | --- |
| T1 | A new database has root 0, empty. References are an ordered list. | None |
| T2 | A commit is atomic. TIDs rise in real-time order, near the time of day in µs. A version is the TID of the last write. | Record |
| T3 | `ids` gives consecutive unused ids from 65,536, never twice. Only a `requestId` beginning `own-ids/` may create lower ones. | Only that none is given twice |
| T4 | A read is one snapshot, in the order asked, and without `at` has every acknowledged commit. Each id is `PRESENT`, `RECLAIMED` or `ABSENT`. | Record |
| T5 | A sweep takes effect everywhere at one TID. Nothing reclaimed comes back. | Record |
| T6 | A snapshot is readable until a window after the next commit, then `SNAPSHOT_TOO_OLD`. | Record |
| T7 | A write replaces the named version or, without one, creates. A check demands that version, or absence. | Record, and [288 arrangements of two checks](bugs/checks-that-failed-late.md) |
| T8 | A `requestId` commits at most once, on any gateway, however late a copy comes. For 10 minutes a repeat gives the same TID, and other content is `INVALID`. Later, or after a restore or recovery, it may be `forgotten`. | Record, for repeats up to 90 s later |
| T9 | `referrers` is exact at `analysedTid`, ascending, without self. `after: 0` skips the root; an empty page ends. | Record |
| T10 | A TID with its `history` is refused if another database gave it or a recovery lost it. A bare one is a time of day, refused if before the founding or import, or known lost. | Only that a good history is served. A lost one was refused in the try of F18 |
| T11 | `list-commits` and `list-versions` page through the window, newest first. Their `metadata` is erased when the commit leaves the window, and is in no export or backup. That of an undo or a relink says what it did. | Record, and searches of the nodes' files |
| T12 | `fetch` needs `at` and `history`, and equals a read there, but may show what was reclaimed since. Referents follow once each, within the request's bounds. | Record |

### Edits

| | promise | check |
| --- | --- | --- |
| E1 | An edit appends each `add` that is missing, then removes every `drop`, whatever the version, and gives a new version. | Record |
| E2 | Edits do not conflict with each other. Adding a new object costs no more for a long list. A request has one write or edit of an object at most. | Record, but for the cost |
| E3 | A request's date is its `after`, or the start `after/TID/` of its id. A copy that comes too late is `forgotten`, and not applied. Edits with no write and no date are `INVALID`. The clients date the ids that they make. | Only the `INVALID` |

### Prepare, finish, abort, and parts

| | promise | check |
| --- | --- | --- |
| W1 | `prepare` gives every refusal that a commit could. Nothing shows until `finish`, which gives the TID, on any gateway. Only an abort or the lease's end can stop it. | Record |
| W2 | Writes and edits are locked exclusively, checks against writers. Waiters go in order, never deadlock, and get `CONFLICT` after 4 s. Reads and references never wait. | Record, but for the order of waiters |
| W3 | It survives elections and restarts, and nothing that it names is reclaimed. Preparing is no use: after an abort an overdue orphan goes. | Record |
| W4 | The lease is 30 s by default. A repeat renews it, up to 5 minutes in all, even with the stores down. Time with no leader or no gateway does not count. | Record, with leases of up to 33 s |
| W5 | `finish` is `EXPIRED` after an abort or lapse, or if nothing was prepared. For 10 minutes repeats get the same answer. An unknown id with no date may be `forgotten`. A `commit` of the prepared request finishes it. | Record |
| W6 | `abort` bars the id for good and gives 0, or the TID if it had committed, or `forgotten`. The status lists lock holders; `winnow abort` ends one. | Record |
| W7 | With `keepLocks`, stale versions give `conflicts`, and the locks stay unless the leader changes or a full disk refuses it. Any refusal gives them up. | Record |
| W8 | If a forced recovery loses a finish or abort, the transaction is prepared again. Its `finish` must name that `recovery`. | None |
| W9 | `stage` is durable, checks, locks and keeps nothing, and a repeat gives the same part. Parts may refer to each other in any order. The prepare's own write or check replaces all staged ones of that object. A new part after the prepare is `INVALID`. | Record, with parts of up to some thousand writes |
| W10 | A transaction in parts may have 2 GiB and 2.5 million writes, from 1024 MiB a node. The clients split by themselves. | None |

### The collector and the window

| | promise | check |
| --- | --- | --- |
| C1 | Creating, writing, linking or unlinking an object keeps it and all that it reaches for another window. Reads do not. | As B1 |
| C2 | Until reclaimed, an orphan and all below it can be read and linked. Never-linked objects go too. | As B1 and B4 |
| C3 | Clock jumps, a frozen leader and outages can only lengthen a window. | As B1, with frozen leaders and no jumps |
| C4 | The window's clock stands while no relink could commit: no gateway reaches the leader and a store of every partition, stores get no log, or a disk is too full. `windowStopped` and `windowDelayMs` say so. | Only through B1 and M3 |
| C5 | Commits need no collector. Restarted collectors carry on. | Record, with all collectors killed at once |
| C6 | A large detach is prepared inside its window, and goes when it ends. | Only that it goes, with tens of thousands of objects |
| C7 | Members used during a sweep are spared with all that they reach; the rest goes. | As B1 and B4 |
| C8 | A condemned set outlives elections, its coordinator and witnesses. | As B4 |
| C9 | A detached set in use for over two windows is named, with `setsKeptByUse` set and `promiseKept` false. | Only that what it names was detached |
| C10 | A wrong index deletes nothing: it pauses, sets `indexFault` and is rebuilt. `resume` is refused until then. | Only that no fault is reported |

### The judge

| | promise | check |
| --- | --- | --- |
| D1 | Each commit's count of orphans is exact, whatever is later moved, deleted or linked. A re-link takes them out of the trash. | Record, for the 150 largest detaches of a run |
| D2 | A bug in the judge or a search cannot delete a reachable object. | None |
| D3 | While it walks a huge detach, small later ones can still go on time. | None |
| D4 | All commits through `judgedTid` are counted, and `reachableObjects` is the root's reach there. `reachableBefore` is exact or 0. `detaches` has the 10 largest from 1,000 objects. | Record, at 40 moments of a run |
| D5 | `preview` and `explain` keep a top, its commit and former parent through any moves. | As O11 and O13 |

### Overload

None of these was checked.

- **L1** Commits are slowed only once most copies of an index partition are over two minutes behind the log: not for a burst, a rebuild, one slow collector, the judge, sweeps or purging.
- **L2** `writeLimit`, `slowedFor` and an alert say so. The limit ends by itself, and never delays `undo` or `relink`.

### Operators' orders

| | promise | check |
| --- | --- | --- |
| O1 | `pause` durably stops reclaiming and gives an id. Commits and analysis go on. | Record |
| O2 | Each pause stands alone. With several, a bare `resume` is refused. | Record, but for a bare `resume` |
| O3 | A hold keeps every object and snapshot readable now, until it expires or is released. | Record |
| O4 | With `--from TID`, older orphans go. A future TID is refused. | Only that it keeps what it must |
| O5 | A renewal keeps all that the hold kept, and shortens it only with `--shorten`. | Record, without `--shorten` |
| O6 | `grace` applies to the trash. A shorter one needs `--yes`; under a longer one even overdue orphans stay for the added time. | Only that nothing goes early |
| O7 | Past the sweep limit (a number, a share or the default), none of a commit's orphans goes until `sweep approve TID`, which takes only those. The status says so at once. Others go. Each commit counts alone. After a partial relink the rest waits. A paste ends the wait, unless more than the limit was dropped meanwhile. A new limit applies to the trash. | Record, with numbers as limits, and until a run's first rebuild |
| O8 | Orders and the limit's questions outlast crashes, elections and rebuilds. | Record |
| O9 | An order with a ticket acts once, and is `CONFLICT` if it would undo something newer, or with `ifNext` after any other order. A refusal is final. One that removes protection is `INVALID` without a ticket. | Only that a repeat gives the same answer |
| O10 | `relink` appends up to 1,000 missing references in one commit, also in a busy folder, and exits 1 unless the root then reaches them. A drop after its ticket is `CONFLICT`. | Record, with one id |
| O11 | `explain` gives a true fate: a path from the root (last 1,000 steps); the commit, keeper and due time; when it went; or `ABSENT`. | Record |
| O12 | `cutOff` and `formerParent` are set only if a relink undoes the detach. With too much to look at, it is `UNDECIDED`. | Record |
| O13 | `preview` gives pages of whole commits, in the order asked, with size and former parent. A due time is never too late. | Record, but for sizes and due times |
| O14 | Every orphan is counted in one row of one page, or it says `INCOMPLETE`. `--last` and `since` narrow it. | Only that a complete page has each of 200 sampled detaches |
| O15 | During `rebuild`, also of one partition, commits go on and nothing is reclaimed. Orphans keep their windows, unless two new indexes fail or there is no room. They keep their commits, unless some commits went unjudged. A build outlives a failed collector. | Record, through B1 and O19 |
| O16 | `audit` works at one TID under load, runs daily, and exits 1 on a finding. It outlives its command; the same id joins it until 10 minutes after its end. | Only that audits under load are clean, and count what the root reaches |
| O17 | Missed orphans are queued and go within a window. Other findings pause; an index mismatch starts a rebuild. A lost body fails the audit, and pauses nothing. | None |
| O18 | Commands take `--dir` or `--url`, and `--json`. They exit 1 on failure or lost output, and 2 if mistyped. | None |
| O19 | `preview` sorts by objects, bytes or time, and searches by token, former parent or orphan. Rows and `explain` give the commit's token and note. | Record |
| O20 | `plan-approval` says how many objects an approval would let go. | Only an upper bound |
| O21 | `relink-commit` makes all that is listed under a commit reachable again. | Record |
| G1 | `log` lists each commit and order once, newest first, with its token, note, size and drops, for at least 10 minutes. It can be narrowed. | Record |

### Undo

| | promise | check |
| --- | --- | --- |
| N1 | `undo TID` makes one commit that gives each rewritten object its earlier body and references, in order. With a ticket (8 minutes) all attempts make one at most, and a refusal is final. `plan-undo` gives the same answer without acting. | Record |
| N2 | It is `CONFLICT` if an object differs from what the commit left or was written after the ticket, or if it would leave detached anything but what the commit created or took from the trash and that holds what it held then, or if that check takes 10 s. `linksOnly` puts back just the dropped references: in place, or at the end if the list keeps changing or the versions have gone. It is `CONFLICT` if a later commit dropped one again or took a moved object away. `mayDetach` and `skipConflicts` override. | Record. Each refusal must have one of these causes |
| N3 | A commit can be undone for a window, unless it only created objects or is too large. A detach can also while it awaits approval, or if its window ends in a pause, a rebuild or the first 5 minutes of an outage of the collectors; its links until they have come to it. | Record, inside the window. Past it only in the few pauses and questions that an undo met |
| N4 | Reclaimed objects that it wrote or unlinked are left out and named. "STILL DETACHED" names the later commit. | Record |
| N5 | Other errors: `SNAPSHOT_TOO_OLD` (versions gone), `INVALID` (no such commit, nothing to undo), `UNAVAILABLE` (no index for the check), `TOO_LARGE` (also a check of over about 100,000 objects). | None |
| N6 | After `declare` of `bodiesHoldIds`, `relink`, `linksOnly` and `restore-subtree` are refused for good, and so is an undo whose bodies name a reclaimed object. Exports and salvages carry it. | None |
| N7 | The reply names what `skipConflicts` left out, and what is now in two places. | Record, for what was left out |

### Space and erasure

| | promise | check |
| --- | --- | --- |
| S1 | The space of reclaimed objects and expired versions returns to the file system. `bytesWaiting` shows the rest. | None |
| S2 | Within 10 minutes of the window's end, no file of a running node holds such a body. What a detach replaced also stays until it is compared with the sweep limit, and while N3 keeps it. | In the end no file holds any body but the current ones |
| S3 | `erasureLagMs` is the age of the oldest one left. After a minute the status names the store and why. | Compared with searches of the files. Near a fault it fails no run |
| S4 | Space comes back during exports, drains and repairs. | None |
| S5 | A node takes up to 500 MiB more than `memory-mib`. Requests at the limits run no node out of heap. An audit or rebuild that outgrows its share gives up, and names the node. | None |
| S6 | A store refuses segments with other hard links. | None |

### Failures

| | promise | check |
| --- | --- | --- |
| F1 | No kills, freezes, network faults (also one-way), power loss or clock jumps change an answer. Any signal is a safe stop. | Record, without power losses or clock jumps |
| F2 | Commits go on without any one node of each role. With a sound, damaged, old or empty folder, it catches up. | Record, with empty and old folders |
| F3 | A node that returns fetches only what it missed, for each copy that it still holds. | None |
| F4 | With every index copy lost, the index is rebuilt by itself. | None |
| F5 | With a member's disk, or that of a store which it writes, under 5% (at most 4 GiB) free, a commit that adds data is `UNAVAILABLE`. What it would have linked is kept, also through `keep`. Reads, reclaiming and commits that detach, link or empty go on. At zero the node or that copy waits, and goes on by itself once there is room. | None |
| F6 | Absent collectors never fill the ledger's disk. | None |
| F7 | A damaged body is never served, and is repaired from a peer. Short or missing files and damaged tables are found, and not healthy. | None |
| F8 | A body damaged in every copy is in `lostBodies` and named. Reads get `UNAVAILABLE` with its version; a write mends it. | None |
| F9 | The ledger survives one lost, old or damaged disk at a time; five members survive two lost. After all restart it needs 3 of 3 or 4 of 5. | Record, with lost and old disks |
| F10 | After a failed fsync or other surprise a node exits and deletes nothing. A waiting member logs who answers every 10 s. | None |
| F11 | A leader that is cut off, has a stalled disk, or is far slower than a follower would be, hands over. | Only with cuts and freezes |
| F12 | If all members start empty, other nodes refuse them and keep their data. Putting the folders back restores service. | None |
| F13 | A member can be replaced while commits go on. With one of three dead, or two of five, another can be restarted with SIGTERM. | Only the replacement, as an empty folder |
| F14 | `force-recovery` without `--lose-commits` only shows the loss. It refuses unless each partition has a store that can go on, and that it has read back whole. | None |
| F15 | After it reclaiming is paused, no id is given again, and an old member cannot undo it. | Only the pause, in the try of K10 |
| F16 | A store ahead of a restored ledger stops serving and keeps its files. The three listed ways out work. | Only that it stops, in the try of F18 |
| F17 | After `--restored`, reclaiming is paused before anything can go. | In the try of K10 |
| F18 | A ledger of one member answers nothing from an old disk while most stores are ahead of it. | Tried; see the findings |

### Deployment and placement

| | promise | check |
| --- | --- | --- |
| P1, P2 | `up` returns when commits are taken, starts missing nodes, adds more and writes `cluster.json`. `down` keeps the data. | Every run starts so |
| P3 | Nodes start in any order, and join by starting. A new database needs all members and `--stores` stores. A setting `grace` can only lengthen the window. | None |
| P4 | Each partition has three copies, on different racks where possible. None is given up until three others have caught up, or begun if it would fill a disk. | None |
| P5 | After 5 minutes, or `repair-after`, a lost node's copies are made again, if three nodes are left. No store is filled past 85%. | Record, with 10 s. No disk was near full |
| P6, P7 | `drain` needs three other nodes, and returns once the node is not needed. It gets nothing more until its folder is emptied. | Record, that a drain ends |
| P8 | A new copy resumes after a restart, and is read back before it counts. | None |
| P9 | A node refuses a folder that is in use, foreign or newer, or a taken port, and changes nothing. | None |
| P10 | `ledger add` and `ledger remove` change one to seven members, one at a time, while commits go on. | Record, with one to five members, beside kills, freezes and cuts |
| P11 | No copy of a rack under `maintenance` is replaced. A node that was given up stays listed until `forget-node`. | Record |
| P12 | The status says which loss would be survived. `can-stop`, `wait --healthy` and `--probes` answer as listed. | None |
| P13 | `serve` runs a database in one process, which can grow into a cluster. | None |
| P11 | `demo`, `test` and the tutorial work in a checkout. The release needs only a JRE. | Record |
| P12 | `chaos` and `bench` exit 1 on a broken promise or wrong answer. | None |

### The change feed

| | promise | check |
| --- | --- | --- |
| H1 | `changes` gives every commit after `after` through `tid`, in order, once, with the ids written. Reclaiming is not shown. | Record. One client follows the whole feed, so a commit that nobody was told of would show |
| H2 | Without `waitMs` it has all that was acknowledged before the call, unless full. | Record |
| H3 | `FollowChanges` streams the same, with a reply each `waitMs` (1 s). | None |
| H4 | It reaches back a window and at least a minute. Beyond that, or for a foreign or lost TID, it is `SNAPSHOT_TOO_OLD`. | Record |

### The clients

None of these was checked.

- **J1** The Java client runs on Java 17, for any number of threads. `Documents.java` runs as shown.
- **J2** A transaction reads one snapshot plus its own writes, is serializable, and reruns after a conflict until the timeout.
- **J3** `link` appends; `unlink` drops every such reference. In Java, if the parent is unread, `unlink` and `link` of a new child cause no conflict.
- **J4** An unanswered call goes, unchanged, to another gateway, and commits at most once.
- **J5** Clients avoid a gateway that fails, also behind one address.
- **J6** Every failure is a `WinnowException`, with up to 256 ids and the `requestId`. A stored commit is never called refused. `close` fails open calls as `UNAVAILABLE`.
- **J7** `timeout` and `attemptTimeout` work as listed. A token function is asked each second. Orders keep one ticket.
- **J8** A subscription misses and repeats nothing when gateways fail, replies each second, survives `UNAVAILABLE`, and any thread may close it.
- **J9** A cache read is one snapshot, never over 3 s old. `sync()` shows all earlier commits. It empties if the database goes back.
- **J10** An attachment round-trips in 1 MiB chunks. A read fails rather than ending early.
- **J11** An upload may outlast the window, however slow. An abandoned one is reclaimed.
- **J12** Stock gRPC can use the proto. `documents.py` runs as shown.
- **J13** `prepare` locks even what was only read. Closing it undecided aborts it.
- **Y1** The Python client (3.10 on) keeps J2, J4, J5, J7, J8, J10, J11 and J13, for any number of threads and after a fork. Attachments have Java's format.
- **Y2** Every failure is a `WinnowError`, one class for each error. Only `UnavailableError` leaves the outcome open.

### ZODB storage and migration

None of these was checked.

- **V1** It is a storage for ZODB 5.8 on, with blobs, for any number of processes. Deleted content goes with no pack. Weak references keep nothing.
- **V2** Undo, `history` and historical connections reach back a window. An `undoLog` id is the TID, an oid the id.
- **V3** Outlasting the window may give `ReadConflictError`; so does using a reclaimed object or having seen lost commits.
- **V4** After `ConflictError`, `DisconnectedError` or another `StorageError` nothing was stored. `UnfinishedCommitError` says whether it may have been, and `AfterCommitError` that it was.
- **V5** A vote locks only its own objects, for `lease` after a death. Blobs do not count toward its size. Two connections or databases commit together, but for the listed cases.
- **V6** It declares N6, and refuses cross-database references, databases that may refer into it, and record-changing wrappers.
- **V7** `blob-dir` may be shared, and is trimmed to size. Modes `a` and `r+` fetch a trimmed blob. A `.zexp` export is whole, or fails.
- **V8** `winnow-zodb-migrate` only reads a running FileStorage, or a primary of ZEO or RelStorage, and catches up when rerun, even after a kill or pack. It keeps oids, times, blobs and newest revisions.
- **V9** `--finish` exits 0 only if every reachable object and blob was read back equal. It refuses beside commits or other clients, failed objects or missing blobs. Every migrated object stays until `--release`, which refuses if the old database has taken a commit since.
- **V10** Six lists name failed, blobless, dangling, unreachable, deleted and late objects. Oids over 2^36 are refused.
- **V11** `winnow-zodb trash` lists deletions, and `restore` brings one back after later edits. `zodbconvert`, `zodbupdate` and `zodbverify` read one snapshot.

### API, limits and errors

| | promise | check |
| --- | --- | --- |
| A1 | Each gateway serves gRPC, JSON and binary HTTP on one port. | None |
| A2, A3 | JSON follows protobuf's mapping. Unknown or repeated fields are `INVALID`. | None |
| A4 | Each of the ten errors has its listed HTTP and gRPC code, and names the `ids` at fault. | Only names and `ids` |
| A5 | After any error but `UNAVAILABLE`, 401 or 403 nothing was stored, and no copy of the request will be. Where the outcome cannot be known, the answer is `UNAVAILABLE` with `forgotten`. | Record |
| A6, A7, A10 | The figures of limits.md hold, also the lower ones for nodes under 1024 MiB. Past them a call is `TOO_LARGE` or `INVALID`. | None |
| A8 | `Pipe` answers by `number` in any order, within its listed limits. | None |
| A9 | A gateway keeps its listed connections and calls, drops tokenless ones first, and cuts stalled ones. Short of memory, it says `UNAVAILABLE`. | None |

### Security and rotation

| | promise | check |
| --- | --- | --- |
| K1 | Every call and `/metrics` needs a token, and a token opens only the calls of its role. | Record, with one call for each role |
| K2 | Off loopback all traffic is in TLS, and nothing turns that off. A gateway can show your own certificate. | None |
| K3 | Nodes refuse a caller without the secret, of another database, or with a `ledgers` list of another length. | None |
| K4 | A copy of a node's folder cannot mislead a cluster. | None |
| K5 | Nodes' folders and `cluster.json` are for their owner alone. A folder, secret or settings file that another user could change is refused, and so is a secret that one could read. | None |
| K6 | A new `secret.json` lacks the authority's key. Gateways log operators' actions, and a member logs the commands that use the secret. | None |
| K7 | `rotate` replaces tokens, keys and authority in three steps while commits go on. Interrupted, it can be rerun. | None |
| K8 | The ZODB storage and a running backup follow their files. A node that missed a step needs only the present files. | None |
| K9 | A named token has a role and an expiry. Gateways take and refuse it within a second, and one that is cut off answers `UNAVAILABLE` after 5 s. | Record, for the 5 s. The one second fails no run |
| K10 | A forced recovery or a restore of the ledger suspends all named tokens until `token reinstate`. | Tried |

### Import, export, salvage

None of these was checked.

- **I1** An export is one snapshot under load, with orphans, reclaimed ids, window and sweep limit.
- **I2** It makes a new file, whose name chooses form and compression. Pipes work.
- **I3** A long export takes more passes, and may take a hold `export-TID`.
- **I4** A lost body stays marked lost, is named, and gives exit 1.
- **I5** Import needs a cluster with no commit or id given, and is refused if it does not fit. It takes compressed files, pipes and every export, and keeps ids, references, bodies and `originalVersion`.
- **I6** The whole file is checked first: digest, root, fields, dangling references, ids below 2^62, objects to one commit's size unless exported.
- **I7** It counts what the root does not reach. `--check` needs no cluster.
- **I8** No read shows part of an import. Interrupted, the same command finishes it. Changed bytes are never loaded.
- **I9** Import ends paused, and never shortens the window.
- **I10** New ids are above all that the old cluster gave, if clocks agree within 17 minutes.
- **I11** Both forms and the digest are as specified. The Java `Import` works, and checks references and limits.
- **I12** `salvage` exports the newest TID that all partitions saved, with orphans, taking damaged bodies from other copies. It changes no input, and refuses holes or two histories.

### Backup and restore

| | promise | check |
| --- | --- | --- |
| R1 | Any covered moment of the last `--keep` restores to that state. It may keep orphans whose end the backup missed, and lack those that went before a first base or a scan after a gap had ended. | None |
| R2 | The folder is empty or this database's, with up to nine bases by default. A rerun without `--keep`, or a wrong clock, deletes nothing early. | None |
| R3 | On SIGTERM it catches up and exits 0. Killed, it resumes. It waits out node failures. On a full disk it deletes what has expired, and exits with 1 if that makes no room. | None |
| R4 | Away for over a window, it names the gap. Commits that a recovery lost stay restorable. | None |
| R5 | It names lost bodies and goes on. A body leaves within `keep + base-every` and one base's time. | None |
| R6 | `backupTid` is restorable; after damage that the backup finds, it goes back and a new base is taken. `backupLagMs` grows when it stops. `restore --check` reads every file, and exits 1 if one is unsound. | None |
| R7 | Restore needs an unused cluster, checks every file first, and can be rerun. | None |
| R8 | It keeps ids, references, bodies, orphans, and that moment's window and sweep limit. It gives new versions beside `originalVersion`, and ends paused. | None |
| R9 | `restore-subtree` copies reclaimed objects under new ids, shared ones once, keeps living ids and writes `--map`. Without a flag it refuses what may be a deleted parent, a foreign backup, a lost body, a stale version or a second copy. | None |
| R10 | Nothing shows until its last commit. It can be rerun. Of two runs at once, one links its copy. | None |
| R11 | A running backup's folder can be copied, `catalog` first. | None |
| R12 | `--assist` and `--share` spread a base or restore over machines. A dead or hung assistant's work is done by another. | None |
| R13 | A backup may be in a bucket. It is compressed, and with a key encrypted and authenticated. | None |
| R14 | A standby follows a backup, and shows its lag. `promote` refuses unless it has all that the backup has, or the TID of `--at-least`. | Only `promote`, with a frozen follower |

### Upgrades

None of these was checked.

- **U1** All earlier releases' folders, exports, backups and secrets open whole. No window restarts, and orphans that await approval go on waiting.
- **U2** A newer format is refused, and nothing changed.
- **U4** 0.4.0's clients and commands work, but for the changelog's listed changes.
- **U5** From a finalized 0.4.0, `upgrade` restarts nodes in turn and can go back until `--finalize`. It gives up if a node exits or after ten unhealthy minutes, and can be rerun. An older cluster is refused unless all its nodes stop.
- **U6** Finalizing is refused while a node is down, or a node or backup is old.
- **U7** In restarts by turn no repeated commit fails, given three members, two stores and two gateways. On SIGTERM a leader hands over and a gateway answers its open calls.

### Status, metrics, page

| | promise | check |
| --- | --- | --- |
| M1 | `tid` is the newest acknowledged commit. `objectsReclaimed` and `bytesReclaimed` are exact for life. | Record |
| M2 | `healthy` means every member and copy is up and caught up, the window's clock runs, and no full disk refuses commits. | Only that a node which is out makes it false |
| M3 | The four lags show the oldest waiting work, and do not fall at elections or restarts. The reclaim lag leaves out the wait for an approval. | Only the reclaim and erasure lags, from below |
| M4 | The verdict is kept (healthy, lags under a minute), at risk, suspended, or NOT kept (a lag of 10 minutes). Blockers are named. | Only in pauses and questions |
| M5 | With no token, `/healthz` is 200 while the gateway serves, `/readyz` while it can read the root. | None |
| M6 | `/metrics` has every listed metric, for the whole cluster. | None |
| M7 | The alerts of `alerts.yml` fire as described, for each cluster apart. | None |
| M8, M9 | The page loads nothing from elsewhere, lists the trash by commit, explains objects, and shows no figure as current in an outage. | None |
| M10 | It pauses, undoes, approves and resumes only after showing an effect that is still true. "Try again" acts once at most. | None |
| M11 | The status divides the bodies' bytes into live, trash and old versions. | Only at rest |
