# Using it as a new operator

Every command had a passing test before this. The commands, the page and the runbook were then gone through on running clusters, at 500
and 4,000 commits/s, with the mistakes that a newcomer would make. What failed was mostly what the product left unsaid.

| done | it said | now |
| --- | --- | --- |
| Relinked a folder under its own child | Success. The folder stayed due, and would have gone | `relink` asks `explain`, and exits 1 |
| Killed a store | "At risk: the oldest due work has waited 0 s" | Names the risk |
| Killed an import halfway | "The promise is being kept", healthy, while every commit was refused | A blocker; running it again finishes it |
| Resumed after an audit's finding | "The promise is being kept" | At risk until an audit is clean |
| Explained an object in a sweep that awaited approval | "The next sweep takes it" | Says that it may be waiting |
| Explained with every collector down | That the gateway was silent | That it needs a collector |
| Read "partitions with late work: 0" | It meant partition number 0 | `#0` |
| Dropped a dangling reference, as the runbook said | The audit still failed, for ever: the index had a row for the missing id | The runbook adds `rebuild`; `DanglingReferenceTest` |
| Gave a secret with only its `format` | The node started, with no key | Refused |
| Read the alert rules against the runbook | None covered a disk that fills | `WinnowDiskFilling` |

A settings file was read as Java properties. By reading, `dir = /data # ssd` then names a new, empty folder, in which the node starts without
a word. A parser of twenty lines that refuses quotes, trailing comments and repeats replaced the library, since no option of it does.

`relink` could instead refuse a detached parent beforehand. That would forbid gathering several orphans under one before linking it,
and fail while the collectors are down, which is when an undo may be wanted most. So it commits first, and then checks.

**Worked as written.** Dead nodes' copies were replaced after 5 minutes under load, and the nodes left the status. A relink ended a sweep of
300,000 objects that awaited approval. A full store was drained, and commits went on. A ledger with two disks lost was forced, with
no copy past the kept log. An object whose body was damaged in all three copies was detached and reclaimed. So was a component of 200,000
imported objects with random 62-bit ids, in about 20 s on a busy machine.

Later a model ran every command of the manual from a fresh clone, as written. The trial of a full store above had been too kind, since its drain freed the disk. When another
program's file kept the disk full, the drained store went on stopping commits (76ee51a). An import from Java lacked a JVM flag, and `up` gave no lead when the ledger had lost its quorum.
It also noticed that a counter is absent until it first counts. `WinnowBodiesDamaged` looked for a rise, so it could not fire for a store's first damaged body; its test had fed it zeros that no store sends.

**Left.** `explain` calls a dangling id reachable, since the index has a row for it. The sweep limit counts one sweep, so a faulty
application that detaches a little at a time is never stopped by it.
