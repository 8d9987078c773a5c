# Everyday reclaiming among many partitions

## The problem

On 64 machines with 256 partitions, reclaiming 7,000 objects a second [doubled the stores' and collectors' CPU](where-the-time-goes.md). Sweeps had 31 objects, and stores rewrote 43 MB/s to return 10.
Nearly every sweep also waited for the one partition that holds the shared assets.

With 128 partitions on one machine, reclaiming added 10 s of CPU in 20 s on the stores and 5.5 on the collectors. **We had expected the sweeps to be most of it.**
It was the cleaner: each partition made a visit every second, with two saves and several fsyncs, for a few kilobytes.

## What changed

| | before | now |
| --- | --- | --- |
| Between the cleaner's visits, while it keeps up | 1 s | 2 s, and up to 8 s from 128 partitions on |
| Between a partition's small sweeps, at 256 partitions | 0.64 s | 5 s. Up to 18 partitions it is 0.2 s, as before |
| A quick sweep whose referents' partition is late | began again | goes on after 0.5 s. If that partition held an orphan, the release queues it |
| A release of few references | asked each partition who survives | asks nobody. A release does no harm to a reclaimed row |

Two clusters ran side by side on four cores, alike but for the two pauses: 64 partitions, one copy, 400 commits/s, one run.

| | short pauses | 4 s between visits |
| --- | --- | --- |
| Bytes moved for each byte returned | 7.1 | 3.7 |
| Punches | 4,716 | 2,348 |
| The cleaner's CPU in 40 s; the whole store's, without compilers | 2.4; 11.0 s | 1.2; 9.3 s |
| Sweeps, with a pause of 0.2 and of 0.64 s | 1,515 | 1,497 |

**The sweeps' pause gained nothing there,** since a partition had a death only every 2 s. A pause has to be longer than that gap, so it was doubled: a cluster now makes about fifty sweeps a second, where the fleet made 208.
That was not measured on real processes. In `PacingStoriesTest`, 40 orphans in one of 128 partitions take at most 5 sweeps, and took 14.

The price at 256 partitions is about 2 s more until an orphan is reclaimed, and 3.5 s more until its space is back, on average and by arithmetic.

| not built | why |
| --- | --- |
| One sweep for all the partitions that a node leads | It would save the ledger's steps, but no call to a witness. Waiting four times as long saves both |
| One call to each node in a round of witnesses | A small set lies in a few partitions, on different nodes. A large one makes about ten rounds in all |
| A saturated machine hands its sweeps to others | They were 13% of its collector, and are now fewer |
| `Slowness` in place of `SlowMachine` | It wants lateness many times in a row. A process that is stopped again and again is on time in between |

## Late witnesses

A small set asks another independent copy once its witness is 200 ms late. A large set cannot, since that copy would have to read its whole share.
So a set with eight times its first reading's time to spare has a second witness read too, for 1 µs an object. [The bug](bugs/a-late-witness-held-up-a-set.md) has the figures.
