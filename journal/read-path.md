# What a read and a commit wait for

**Problem.** On a quiet 32-core machine, `bench editorial` at 4,000 commits/s (`e45f44d`) took p50 13.5 and p99 33 ms, of which the
commit call was 5.9 and 15.9. A read cost more than a commit, and 8 to 14 ms even on an idle cluster. It waited for an empty
batch to be fsynced by a quorum, then for a store to reach the end of the log. The commit then asked a store for what the
gateway had read a moment before.

Three waits were removed together, in `c08f8dc`, so the figures below do not tell them apart. The other options were rejected by
reasoning, and not built.

## Proving that the leader leads

| option | round trips after the gateway's | why not |
| --- | --- | --- |
| Commit an empty batch (until `c08f8dc`) | one, an fsync, and the queue for a place in flight | Reads wait for the ledger's disk |
| A lease | none | A machine whose monotonic clock stops, as on suspend, gives a stale read. It also adds the lease to each failover |
| The gateway asks a majority itself | none | Three calls for each of every gateway's questions, and gateways must agree on who the members are |
| **The leader asks the members for their terms** (`Mandate`) | one | Chosen. No clock, no disk, and at most 1,000 rounds a second whatever the number of gateways |

A member that is not proven may have forgotten a vote, so it gives no answer. If no majority agrees within 100 ms, the empty
batch decides.

## Not waiting for the end of the log

A store needs only the last change to the objects that are read, and the leader already remembers 10 to 20 s of changes for
admission. So it returns a position for each id. Only reads of objects that have just changed wait for the stream, or make a
store pull eagerly. Reading from the store while the leader is asked would save another round trip at the median. But the
objects that have just changed would be read twice, and they are the p99.

**What went wrong.** For a reclaimed object the first version named the leader's applied position. A copy fed by a follower can
be ahead of that, so one read saw `RECLAIMED` and the next `PRESENT`. 500 seeds missed it; it took reads aimed at the moment of
an Execute (seed 2018). The position is now the newest appended (`1fe68ba`).

**An older fault, found by the 30-minute fault run.** Twice in 3.6M commits, one reply showed an object present and its children
reclaimed: each copy said what was reclaimed at its own position. The simulator's judge took each object alone, and missed it.
Reading again until no more are reclaimed would repeat large reads, and might not end during a burst. Instead a mixed reply
costs one more question: the leader names, from memory, those of its ids that have gone, once that is committed.

## Validating from what was just read

The protocol already takes answers from copies that are behind, since the leader checks what has changed since their position.
A remembered read is such an answer, so `Sightings` needs no invalidation, and a stale entry costs one more validation. It
also spares a hub's partition a call for each commit that links it. The Java client sends a commit to the gateway that served
its read; other clients get the saving only if they do likewise.

## Shorter validations

Three more waits went later, found by reading the path. They were not timed apart.

- Every partition that a validation asked had to reach the newest version that the commit named. So a check that an old asset exists
  waited for the stream whenever the folder had just changed. Each partition now waits only for the versions expected of it (`fa228ee`).
- A commit that creates objects asked first whether their ids were free, and then whether their links exist. A new object's links are
  known from the start, so both go in one round (`3e83366`).
- A gateway notes what a small commit wrote, as it does what was read. A rewrite or link that follows at once then asks no store, which
  would have had to wait for that very commit.

**Not built: reading while the leader proves itself.** The gateway could take the positions unproven, read the stores, and await the proof
in a second call. That saves one of a read's four round trips, 2 ms between machines, and adds a call to every round. On one machine
the tail is already inside its target and messages are the cost.

## Figures

| at 4,000 commits/s, with the read; quiet machine | p50 | p99 |
| --- | --- | --- |
| before (`e45f44d`) | 13.5 ms | 33 ms |
| after, two runs of 12 s | 8.9 and 11.2 ms | 20 and 85 ms |
| with paced punches too: two runs of 10 and 24 s, on smaller graphs | 7.8 and 9.4 ms | 22 and 32 ms |

The first two runs differ in the loops' naps ([throughput.md](throughput.md)), and the host withheld some CPU during them.
[earlier-figures.md](earlier-figures.md) has runs of full length.
