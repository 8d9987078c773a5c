# Edits, fetches and catching up, tried by a tester

An independent tester (a model) read these mechanisms, and tried them on real processes, on seven crowded cores. Each row is one run.
"First" edits were whole writes by the gateway. "Logged" ones are [those of today](edits.md).

| promise | trial | edits | result |
| --- | --- | --- | --- |
| An edit is made once, never conflicts, and shows in the feed, exports and backups. A read is fresh. A fetch is one snapshot, within its bounds | `chaos`, seed 4101: 379 s, 94,249 commits, 8,035 edits, with relays, bursts, freezes, a split, deaths of all nodes and old disks | first | one false alarm, below |
| | Seed 4102: 199 s, 51,700 commits, 4,298 edits, with cut leaders, empty disks, a replaced store and a rebuild | logged | held |
| A store that has caught up answers alone, keeps what an undo needs, and erases what died | It was away for 80 s, across a sweep of 30,000, a pause and a hold, and was killed again as it began to fetch. Then its peers were killed. About 800 old snapshots, an undo, its counts, two audits, a search of the files and a restore were checked | each | held |
| Input past a limit is refused, and stops no node | Up to 160 edits at once, of up to 40 MiB each, and 200 wide fetches, on nodes of 256 and 512 MiB | first | held |

**The one bug came from reading:** [a frozen gateway made an edit twice](bugs/frozen-gateway-edited-twice.md). No fault of these runs lasts ten minutes.

The false alarm was a preview's row whose top had been linked again, after an edit had dropped its child. The manual keeps the child in that row, and the checker did not look below a reachable top.

Two tests had become looser, and were mended: the oracle's upper bound on a preview that lacks a commit, and `ExplainTest`'s look at the end of a scattered set.

Only read: the overload brake, pacing by harm, and the judge's `BatchSpan`, `LaterChanges` and `ForgottenSizes`. Not tried: any of this on a full disk, and erasure before a store has caught up.
