# Building the index from the stores

**Problem.** An index partition needs every reference *into* it, and those are spread over all store partitions. The build
must run beside commits, and survive the loss of any node.

| option | scans of each store partition | why not |
| --- | --- | --- |
| Each index copy pulls, and the stores filter | 3 × the partitions: 48 on one machine, 768 at 256 partitions | the scans |
| Stores spill one bucket for each target, and index copies pull those | 1 | temporary files on nodes that may be short of space, with a lease and a clean-up of their own |
| Replay the graph through the log as commits without bodies | 1 | every edge passes through the ledger's leader |
| **Stores push slices straight to the index copies** | 1 | chosen |

Only the last was built. Its weakness is that receivers must all be present: a copy that misses one slice is useless. So
such a copy simply drops out, and afterwards copies a peer as any empty node does. Only if a partition loses all its
receivers does the build start again.

**No old copy may carry on.** A collector that was down during a rebuild would otherwise come back with the very rows that
the rebuild was meant to replace, and follow the log straight past the marker. A copy therefore stops at a `Rebuild` or
`Base` record. That gives one useful fact for free: a copy at or past the marker has been rebuilt, so a late or repeated
request to build is refused by comparing positions.

**Hints.** We had planned to seed them from the audit's mark. That would make the audit record a parent for every object
and ship it to three copies. The builder takes each object's lowest referrer instead: ids rise with time, so it is usually
the parent. With imported ids that carry no such order, the first walks are longer, until they have repaired the hints.
That case proved [very costly](build-hints.md), and a build now sets hints from the root.

**Old orphans.** The seeding audit at first queued every one, which for a dead tree is the costliest way to find it. It now marks from the lowest
orphan, then from as many more as it has taken so far, and queues only those that it started from. Taking just the orphans that nothing refers to
would miss every component with parent pointers. Many small orphans still are nearly all queued.

**First real run.** 309,000 objects at 500 commits/s, on a machine at a load of about 100: 3.6 s from the marker to the
end, with 11,931 orphans handed back to the collector. The benchmark's own check and a second audit passed.

## Making it fast

Two large benchmark runs had seemed to hang after their import. They had only been cut short, but timing the phases showed that the audit at the end,
which nobody had timed, took longer than the build, and nothing is reclaimed until it is over.

| 20.7M objects, one run each on a busy machine | `2109709` | `0ff42d9` |
| --- | --- | --- |
| build | 38 s, 99 CPU-s on the collectors | 12 s, 59 CPU-s |
| audit | 64 s, under 4,000 commits/s and a load average over 100 | 11 s, beside the loading of a library, at about 70 |

The conditions differ too much for a ratio. On the quiet machine, 52M objects had taken 75 to 103 s without the audit; at `e4979a7`, 67M took 43 s with it.
On 28 one-core machines, 39M took 43 s, and a later audit 9 s.

- **The build** copied a page of 32 rows for each row that it wrote. See [cheap-bursts.md](cheap-bursts.md).
- **The audit was not slow; it was resting.** A step of 2,048 rows took about 0.4 ms, and the pacer charges a step 1.5 ms, at a share that had fallen to a
  tenth. Steps are now 8,192 rows. We had expected the mark's round trips to be the cost.
- **Small parts.** A slice with references to shared assets sends a few bytes to every index copy, and each part took a turn of the pacer. By arithmetic, that
  alone is three minutes for 200M such objects in 256 partitions. Parts now share a turn until they add up to 32 KiB. This was not timed.

What remains all-to-all is once for each slice of 65,536 objects: the list of receivers in its request, and a part for each partition that it refers to.
That was harmless on 226 machines, and [stopped the build on 749](fleet-runs.md#the-bootstrap-that-never-ended).

## Sweeps that could only be refused

**Problem.** On 64 one-core machines under load, the audit that ends a rebuild took 280 s. An operator's audit of the same graph had just taken 100 s.
In those 280 s the collectors retried about 690,000 sweeps and read over 210M index rows, and the commit p99 of the whole rebuild was twelve times the usual.
A new copy serves as soon as it has caught up. It knew of a pause, but not that the ledger refuses every sweep until the audit is over, so it searched, was refused, and searched again.

| option | |
| --- | --- |
| Send the end of a build to every copy, as a notice | It changes the log's records and the copies' bookmarks. Not built |
| Back off further after each refusal | The backlog's searches would still be repeated, and would delay its reclaiming. Not built |
| **A copy asks the ledger before its first sweep, until the build is over** | A later build replaces the copy, so it never asks again |

Small clusters had hidden this: their audits end before much falls due.
