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
The testers also found that several oracles had been loosened further than their fix needed. The simulator should run the older cluster version too.

## Leads that nobody has followed

Each was read in the code, unless it says seen.

**Nodes**

- A collector whose calls to its peers are cut one way raised the lag to 12.6 s (seen once).
- `up` gives up ballast only for the nodes that it starts. `DamageNote` creates a file, which a disk at zero may refuse. The node then stops before the write that would hide the damage.
- Not run: power cuts, moving a member, open transactions across `rotate`, and faults at 4,000 commits/s.

**Undo and the guards**

- A whole undo that needs the index, during a rebuild that outlasts the window. An undo of links to a busy hub, which any drop of that hub refuses.
- A ZODB parent after an undo that left out a reclaimed id, which its body still holds.
- A longer window under a leader of 0.3.0. After going back to 0.3.0 and rebuilding, two commits that awaited approval could not be undone (seen once).
- `winnow explain` advises `relink` where bodies hold ids, and `winnow resume` says that reclaiming goes on despite holds.

**Clients**

- With a gateway of 0.3.0 and a new leader, the `abort` of a refused `prepare` was `UNAVAILABLE` (seen once). A lease of 4 s ended across a restart of the only gateway (seen on crowded cores).
- Before finalizing, a late `prepare` with `keepLocks` conflicts with its own commit. `LeasePauses` does not extend staged parts.
- `attachments.write` returns only an id, so after a forced recovery the commit that links it cannot check that it is whole.
- `_parts._size` counts a reference as smaller than the cluster does. `Votes` renews one vote at a time, and one renewal may wait 60 s.
- An upload's keep-alive under the overload brake, or on a full disk. Java pipes a read by its count of ids, and not by its size.

**Backups**

- A hung assistant can claim a gap's scan too.
- A step of the log is bounded in ids and not in bytes. It streams, so that costs no memory, but a file can pass its size, and a step that outlasts the window leaves a gap.
- Wide lists across an upgrade or an expiry were not run.

## Checks that are still looser than they were

- The oracle's `TwoSteps` accepts a longer lease without checking that the gateways were away. `Client.toJudge` excuses "forgotten" for good after one forced recovery. The workload sends no undated edits beside writes.
- `EditDatesTest` went with the clients' dating of edits under a caller's own id. Bringing that back was built and not taken: a second client's late repeat would get a fresh date, and edit twice.
- `aNewLeaderKeepsRoomForThePreparedEditOfAWideList` starts with 11 MiB free where it had 9, since an edit's charge doubled. Nobody else has checked that change.

## The record checker's own leads

Its rule about `reachableBefore` broke because the judge counts a folder as reachable between its cut and its paste. Its rule about erasure near a fault searched a store that was down, in the two cases that were looked at.

## Tests that failed once

At a load average of about 200 on 32 cores, three tests failed, and none of the causes was confirmed.

| test | guess |
| --- | --- |
| `DiskTroubleTest.aLeaderWithASlowDiskHandsOver` | A leader is compared with its followers, which were then slow too |
| `ClientTest.anUploadOutlastsTheWindowHoweverSlowItsSourceIs` | The keep-alive had just gained a round trip, which was then taken out again |
| `ReleaseTest`'s fleet run, which timed out | None; its logs were lost. The same script passed in under four minutes once the load had fallen |
