# Independent trials of 0.3.0, and of the first fixes to it

Every tester was a model, and worked on real processes. Three tried 0.3.0 for up to an hour each. The others each read a group of fixes, and tried for 20 to 30 minutes to break it. Each find has its file in [bugs](bugs/README.md).

| part | finds | what held |
| --- | --- | --- |
| The core under faults | 4 | Three checked records of about 55,000 commits, at only 15 to 59 a second: five stores, relays, a drain, an absence of 354 s, and failed writes |
| Clients and ZODB | 4 | 1,779 tracked ZODB commits with forks, blobs and undo, under cuts, kills and freezes. A `prefetch` larger than the cache |
| Backups and the stores' space | 5 | A reading of the purge, `Region`, `Repack`, `HeaderPage` and `Wipe`. Replacing every node with transactions open |
| Fixes to the migration | 3 | Plone 6.2.4, moved by the manual |
| Fixes to undo and the guards | 4 | About 5,700 random plans and undos against a model |
| Fixes to memory and disks | 4 | `up` on a full disk, a ring with 20 pointers, and 400 large calls at once |
| Fixes to outcomes, and the upgrade | 4 | A rolling upgrade from 0.3.0, back and forward again. No node stopped, and the audit was clean |
| Fixes to backups and builds | 2 | Twelve wide lists, restored exactly after kills and gaps. Three builds with old and new collectors, though no fault hit their owner |

Most finds in the last five rows were caused by the fixes. Three of them showed only around an upgrade from 0.3.0, since every test's cluster is young and starts at the newest version.
The testers also found that several oracles had been loosened further than their fix needed.

Seven more testers followed. The first three tried the result of those fixes, and the others the next fixes.

| part | finds | what held |
| --- | --- | --- |
| The core, with a checked record | 7 | Four records of 96,000 commits, at only 19 to 162 a second, had no lost commit, wrong read or early reclaim. Only one passed every rule. Moving members with open transactions |
| The page, the runbook and rotation | 6 | Rotations that were killed, with TLS, prepared transactions and a backup, in about 17,000 commits |
| Clients and ZODB across restores | 7 | Clients left running across a restore. 1,743 ZODB commits through an upgrade, back and forward |
| Fixes to the guards, undo and `restore-subtree` | 3 | Questions in clusters that were founded at version 5. Runs of `restore-subtree` at once, and a frozen assistant |
| Fixes to the judge, the stores and the brake | 4 | 24 rounds against an exact model of the judge, and 4,500 edits of wide lists. The brake was only read |
| Fixes to outcomes, recovery and the migration | 6 | Imports with stores killed in turn, and `--finish` on PostgreSQL |
| The fixes for those finds in the guards and the stores | 3 | Two records of 65,752 commits under faults had no loss or wrong read. Each failed on one refused undo that the checker could not explain |

Nearly all finds of the later testers were again caused by the fixes. About half of the leads that anybody followed turned out to be bugs.

A third group worked in the same way.

| part | finds | what held |
| --- | --- | --- |
| The core, with a checked record | 1 | Three records of 81,891 commits had no lost commit or early reclaim. With the manual's newer causes in the checker, all 586 refused undos were justified. Two records passed; one failed on a list's order, which the manual allows |
| Clients and ZODB | 3 | The clients' own `finish` across a recovery that lost commits. 314 commits to two databases under faults |
| The upgrade and the operator's tools | 2 | A rolling upgrade from 0.3.0, back and forward, under its Java, Python and ZODB clients at about 20 commits a second, with 11 exact restores. The run with a pause failed one check of the feed, which the tester blamed on its own record |
| Fixes to the stores and to `_p_mtime` | 4 | Three stores that lost their last bytes 40 times under load |
| Fixes to outcomes and to inherited questions | 5 | Lasting aborts. Questions under a leader of 0.3.0, with a lost index, and through finalizing |
| Fixes to undo, backups and imports | 5 | An outage of the collector for 11 minutes. A backup that was 700 MB behind |
| Fixes to the judge, handshakes and full disks | 5 | Sound TLS clients beside 8,000 half-finished handshakes. Rebuilds on a disk that kept filling |

The last three tried the result before the release. Each was cut short, and covered only a part of its task. No tester has tried the fixes that followed them.

| part | finds | what held |
| --- | --- | --- |
| The core, with a checked record | 0 | 44,017 commits under faults had no lost commit or early reclaim. The run failed on three late undos of links that appended a reference, which the manual allows and the checker did not. 40,403 tangled commits were judged exactly |
| ZODB and Plone | 3 | A stopped Plone site of 11,915 objects was copied and finished. The later steps were not run |
| The upgrade and the runbook | 0 | A rolling upgrade from 0.3.0 with a pause, back and forward, in 8,519 commits. The run failed on two objects that ZODB writes outside the tester's record. An undo, a forced recovery, restores and a salvage by the runbook, on 31 objects |

One more tester checked a record of `f20a8993`: 737,071 commits at 3,625 a second, with five stores and 61 faults, beside other work on the machine. No rule on lost data, early reclaiming or wrong reads broke.
The run failed on one refused undo of 432, which the tester took for a gap in the checker. Of 67 planted lies, 62 were caught, one had no place, and four got no verdict in time.
Near faults, `erasureLagMs` seemed too low in 3 of 12 looks: a ledger's log held a body 51 s after its reclaim, while the status said 23 s. `reachableObjects` was off in 7 of 39. Neither was followed up.

## Leads that nobody has followed

Each was read in the code, unless it says seen.

**Nodes**

- A collector whose calls to its peers are cut one way raised the lag to 12.6 s (seen once).
- `up` gives up ballast only for the nodes that it starts. `liveRowBytes` can be too low by half of the table.
- An import that begins at cluster version 4 keeps no digests.
- A rebuild may run out of heap before its bound on marks refuses it.
- `InheritedLists` has the stores send whole bodies, with a timeout of 1 s. A large or lost body may make a new leader keep room for that edit until its transaction ends.
- The judge had not caught up 85 s after a ring of 1.15 million links was made, on four crowded cores (seen once). `SampledPath` has not run on real processes.
- Commits stopped for 52 s after both gateways were killed, on four crowded cores (seen once).
- The reclaim lag was over 2 s too low near a fault in 21 of 1,036 statuses (seen). One of eight previews failed just after a collector was frozen (seen).
- The simulator has one stored schema for all nodes, so it cannot see a node that writes before it has learnt the version.
- Not run: power cuts, and faults at 4,000 commits/s.

**Undo and the guards**

- A longer window under a leader of 0.3.0, and a fast clock on the leader. After going back to 0.3.0 and rebuilding, two commits that awaited approval could not be undone (seen once).
- `RelinkWatch` takes the best copy's clock, even if gateways reach only another.
- `CutOffCheck.requireOlderWereDetached` refuses if a later commit dropped any reference to the former orphan, even one that was added since. `RescueRefused` has met no real election.
- Once undo has expired, relinking a preview's rows misses the tops of a row that is marked "several".
- `DropHistory.among` can return a commit twice around a save (seen). No test shows that `DetachCensus` frees the ledger's rows.

**Clients**

- A window shorter than a transaction, or an election between a refused vote and its abort, may give 0.3.0's clients `forgotten`.
- An upload's keep-alive under the overload brake. Java pipes a read by its count of ids, and not by its size.
- A `stage` that is refused as too large marks no id.
- The rebased writes of a vote in parts all go in one `prepare`. With a `timeout` over 60 s, one database's `finish` can outlast another's lease.

**Backups and ZODB**

- `restore-subtree` of 0.3.0 takes no turn beside a newer one. It makes a second copy unasked even when it runs alone.
- In Plone, the preview's top may be a child of the deleted folder, which `link_again.py` would refuse. A historical connection may get `POSKeyError` for a blob past the window.
- `--release` does not look for later commits in the old database.

## Checks that are still looser than they were

- The stories of the overload brake bound only the analysis lag. Their bounds on the reclaim lag [went with that part of the brake](bugs/commits-slowed-without-overload.md).
- `EditDatesTest` went with the clients' dating of edits under a caller's own id. Bringing that back was built and not taken: a second client's late repeat would get a fresh date, and edit twice.
- The oracle accepts a lock's repeated `CONFLICT` with no ids for a request from before finalizing, since the log of 0.3.0 has no field for them.
- The oracle accepts [one needless refusal](bugs/undo-refused-before-finalizing.md) of an undo before finalizing.
- Most tests of the collector run only at cluster version 5.
- `ClientTest`'s slow upload begins again after a measured stall, for up to three rounds.
- The benchmark [rebuilds under a hold](bugs/rebuild-past-the-judge-asks.md), so no window ends during its build.
- `aPictureThatADeletedSiblingSharedIsNotTakenForAParent` passed, and is now [expected to fail](bugs/subtree-brought-back-its-parent.md).
- Two stories of questions in an upgrade now expect [more approvals](bugs/another-approval-takes-edited-trash.md).

[A second reader](loosened-checks.md) has judged the older changes.

## The record checker's own leads

Its rule about `reachableBefore` broke because the judge counts a folder as reachable between its cut and its paste. Its rule about erasure near a fault searched a store that was down, in the two cases that were looked at.

## Tests that failed once

At a load average of about 200 on 32 cores, four tests failed, and none of the causes was confirmed.

| test | guess |
| --- | --- |
| `DiskTroubleTest.aLeaderWithASlowDiskHandsOver` | A leader is compared with its followers, which were then slow too |
| `ClientTest.anUploadOutlastsTheWindowHoweverSlowItsSourceIs` | The keep-alive had just gained a round trip, which was then taken out again |
| `ReleaseTest`'s fleet run, which timed out | None; its logs were lost. The same script passed in under four minutes once the load had fallen |
| `CarriedStatesTest`, whose first backup found no ledger member | The only member was kept from running for the few seconds that a command waits at its start |
