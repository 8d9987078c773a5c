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
We have not measured that case.

**Known cost.** The seeding audit queues every old orphan, not only the tops of dead subtrees.

**First real run.** 309,000 objects at 500 commits/s, on a machine at a load of about 100: 3.6 s from the marker to the
end, with 11,931 orphans handed back to the collector. The benchmark's own check and a second audit passed.
