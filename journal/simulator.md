# The simulator

**Problem.** The design was checked in an executable model, which leaves out restarts, truncation, request ids, snapshot
reads and everything about how the code really does it. The faults that matter need three or four rare things at once,
so real processes, at a few faults a minute, would not meet them.

## Choices

**Raft is replaced, not simulated.** Ratis has its own threads and clock. The other way was a Raft of our own, run over
the seeded network; it would have tested a protocol that we do not ship. `Quorum` keeps one true log and takes the
liberties that the `Consensus` interface allows. That also gives the oracle the true instant at which each record
commits, which is what the window is checked against. The price is that the restart rule is outside the simulator.

**The oracle reads the log, not the nodes.** It derives the candidate queue from the records, as the design defines it,
and checks Coverage after each. So a leak shows at the record that causes it, not after ten virtual minutes of waiting,
and the collector's storage changed from rows to pages without a change to the oracle. The real queue is checked
separately, by audits and by the demand that all garbage goes.

**Clients may cheat.** They take versions from the oracle and see sweeps as they commit, so they can write to a member a
millisecond after its Seal. One cheat was unfair: reading at a TID that was in the log and not yet acknowledged is rightly
refused as "in the future". Seven of the first 4,000 seeds failed on that, and the reader now keeps to TIDs that some
answer has shown.

**Each seed has only some kinds of fault**, and some last for the whole run. With every kind at once, we expected
crashes to end most sweeps before a subtler race could finish; we did not measure the alternative.

**Tiny limits.** With the standard limits a graph of 30 objects never spills a row, splits a job or condemns in chunks.
The limits were already a parameter of the index, so 70% of the seeds set them to between 0 and 8.

**Offloaded work** first ran in one instant, which hides every race between a loop and its own disk threads. It now runs
in a fiber that may be held up before any disk access.

## What it found

| found | fault |
| --- | --- |
| seed 366, and one other of 5,000 | `referrers` labelled a page with an older commit than it showed. The gateway assumed that the leader's state is at least as new as any replica, but a replica that a follower feeds can be ahead of it |
| seed 2,018, once clients read around each Execute | an object read as reclaimed, and then as present. The same cause: the second read went to a copy at the leader's position, which was before the Execute |
| 3 of 115,000 seeds | `NO_SPACE` was not final for a request that was sent twice. A full disk now answers `UNAVAILABLE`; see [full-disk-error.md](full-disk-error.md) |
| 1 of 115,000 seeds | if the only rebuilt copy of an index partition was lost before the seeding audit, the coordinator retried that audit for ten minutes. The leader took "analysis has passed the marker" for "the build is over", and until then ignored a lost partition. Now only a copy that is being built counts as alive without serving |
| 2 of 45,000 later seeds | an audit asked whether the index was being built, and then placed its marker. A rebuild that began in between made it report the old garbage as missed orphans. The ledger now does both in one step |
| 1 of 10,000 later seeds | a sweep read a wide row's references from a copy that was ahead, and looked for a brand-new object on one that was behind. It rightly skipped it, but counted a missing row, which tells an operator to run an audit |
| message counts, below | every relay pulled every batch from the leader, and sweeps a second grew with the partitions |

That is less than we expected. The first 200 seeds, which were the first time that all the parts ran together, were
clean. Each part had its own seeded tests on the same world, and the protocol had been through the model. A clean run
could also mean a blind judge, which is what [the mutants](mutants.md) are for.

## The long run

| commit | seeds | failed |
| --- | --- | --- |
| `fbc32bd` | from 0, stopped after 70,000 clean ones | 38340 and 43446 (`NO_SPACE`), 63565 (the slow rebuild) |
| `9a414a8` | 100,000 to 144,999 | 117005 (`NO_SPACE`) |
| `e721fb9`, later | 200,000 to 204,999 | none |
| `6883484`, after every fix above | 1,000,000 to 1,099,999, none of them run before | none |
| `8a45c98`, after changes to memory bounds and the bootstrap | 3,000,000 to 3,099,999 | none |
| `661dd47`, `5b1d5e5` and `15ea7dc`, around the fix for [kept climbs](kept-climbs.md) | 100,000 each, from 5,000,000, 6,000,000 and 7,000,000 | none |
| `826b1ea`, `c5b232b` and `0feb47d`, after tidying the search and two last fixes | 100,000 each, from 8,000,000, 9,000,000 and 10,000,000 | none |
| `e57c464` and `cf262ed`, around the last fixes to lags and cleaning | 100,000 each, from 5,000 and 11,000,000 | none |

The first two rows are 115,000 seeds, 18 virtual days and 4.8 billion tasks, with no wrongful deletion and no lost or repeated commit. A seed took about 0.2 s of CPU on a busy
machine. An earlier attempt was stopped after 10,000 seeds, because two failed through a mistake in the oracle: it took a
client that had seen an Execute to know of the unacknowledged commits before it.

## What it missed

Runs on real processes found two wrong answers that the oracle did not
look for: one reply that showed part of an Execute's set reclaimed and part present, and `healthy` while a ledger member was
far behind. The oracle checked both in the last 200,000 seeds, and neither in the first 115,000.

Line coverage (JaCoCo, one batch of under 2,000 seeds) was 93% of the collector, 97% of `replica`, 97% of the audit and
89% of `database`. Most of the rest was import, export, preview and bad input, which have their own tests. But the lines
that notice a lost index had never run, though some seeds wiped every collector. Feeds keep the log's tail in memory, and
a simulated log is all tail, so a wiped copy just replayed it from the start. Half of the disk losses now come with a
restart of every feed.

The stores' cleaner waits up to 20 s for deaths to gather, and most seeds' faults last 15 s or less, so it ran almost only in
the calm afterwards. And had it destroyed a body, a peer would have repaired that unseen. So 6% of the seeds now last 40 s with
bodies of about a page, damage that no fault did is a failure, and a batch counts the seeds that reach each counter. Of 600
seeds, 39 now move bodies under faults.

The first check of space allowed two pages for each living object, which on these graphs is about all that was ever
written. Those seeds now end by detaching everything.

## Messages at 1,000 nodes

`ScaleTest`: 40 editors, about 930 commits a second, each orphaning one object. Requests and replies at the leader, for
each commit; Raft's own messages are not in it.

| | 64 nodes, 4 relays, 64 partitions | 1,000 nodes, 16 relays, 512 partitions |
| --- | --- | --- |
| at first | 9.3 | 33.6 |
| two relays pull from the ledger and feed the others; sweeps gather for longer when there are more partitions | 6.6 | 5.6 |

In the second row the leader's bytes a commit are 1,070 and 1,890, the busiest relay handles 3,800 and 11,000 messages a
second, and the whole cluster 19,000 and 70,000. Our first measurement after the change covered one second, in which the
large cluster ran no sweep at all and looked better than it is (4.2). The test now insists that objects are reclaimed
while it counts.

## After ranks, streams and the new pacer

Seeds 0 to 99,999 are clean at `222bb28`: 1.84M virtual seconds. At the same commit, `chaos --fail-reads --seed 1407` ran for 10 minutes on 14 cores and broke no promise through 31 faults.
It asked for 4,000 commits/s and held 3,818, outages included.

A review found that `SlowStoreStoriesTest` had stopped testing its rule: with the pacer's hurry taken out, its worst lag was the same 78 s. With steps of up to 640 ms the lag was 127 s with the rule and 151 s without.
At 600 ms both stay under the bound of 125 s, so only a narrow range of disks could tell them apart. The story keeps its bound and has the 600 ms disk, and a case in `PacerTest` now checks the rule directly.

## The seeds for 0.2.0

| commit | seeds | result |
| --- | --- | --- |
| `e870876c` | 0 to 34,999 | [34496 failed](bugs/preview-counted-live-objects.md) |
| `43ba6fa4` | 30,000 from 0 | [19586 failed](bugs/preview-missed-what-a-reclaimed-top-held.md) |
| `87eb7223` | 30,000 from 25,000 | clean |
| `7df6222e`, the last change to the code | 15,000 from 60,000 | clean |

No one commit got the 100,000 that were planned. A 10-minute `chaos` with read errors, at 1,000 commits/s on `87eb7223` with seed 401, broke no promise.
