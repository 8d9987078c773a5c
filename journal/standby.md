# A standby is an import that stays open

**Problem.** Recovery in another region began from nothing. At 60 TB a restore reads a base and up to 34 TB of log twice, which takes days, and so did the only way to more partitions.
The targets were a lag of 15 s, and 30 s from `promote` to the first commit.

**The limit.** The backup takes a step each second, and the follower looks twice a second, so the mean lag cannot be below 0.75 s plus the time of both steps. A promotion needs one record in the log.

## What a standby is

| option | why not, or why |
| --- | --- |
| Go on loading the stores directly, and end the import at the promotion | The import's check of all links reads every object, so `promote` would take hours. Copies cannot catch up with each other during an import either |
| An open, paused database, to which the follower sends ordinary commits | Its index would see objects go that its own gate had not passed. Each commit would be validated, analysed and judged a second time, and every path by which a client commits would need its own guard |
| **The import's Base is logged, but the ledger keeps the import open** | The stores are ordinary again, with three copies, repair and erasure. The ledger already refuses commits, ids, markers and rebuilds in an open import, so there was one guard to add, for reads |

Only the third was built. Objects then come in a record of their own, `Replayed`, which only the stores receive. I had first meant to use `Commit`, and to teach `UnsweptCommits`, the history of drops and the feed that an index may be absent for months. With its own record they have nothing to keep.
Two places still had to learn it: the cut of the log, and the pruning floor. I had thought that marking each replayed write as plain would do for the floor, but the root's version from before the import is not plain, and the erasure lag grew without end in my first run.

A store works out the replaced references itself, so the follower reads nothing from the standby, and a stretch that is applied twice does no harm. A wide list is written whole in each record that edits it.

**Why no reads.** A follower that catches up reclaims an object moments after its detach, so a snapshot inside the standby's window could lack an object that it reaches.

## Where it stands is in its log

Each step ends with `Followed`, in the same batch. It has three TIDs of the primary: all commits are applied through one, nothing is applied from beyond the second, and exactly the sweeps up to the third are. The standby may be promoted if the first is not below the second.
It also has the primary's line of ids and its safeguards, so `promote` needs neither the primary nor the bucket. The follower keeps nothing, and a second one fences the first by its name and step number.

A step of the backup's log is in the order of ids. The follower sends it in the order of commits, in records of 2 to 4 MiB that end with a commit, so a follower that dies leaves a state that the primary had. For that, each step now ends with a piece that says so.
Only a commit that is larger than a record leaves the standby in between. Staging those in the ledger, as transactions in parts are, would close that gap of seconds, and was not built.

The last sweep's TID must come from the pieces that were read. The catalog's position will not do, since the leader gathers the sweeps before it confirms that position.

## Gaps

Stopping at every gap would be the simplest way never to skip. But each change of the primary's leader that has lost sight of a sweep leaves one, so a standby would last for days at most.
So it waits for the scan that makes up for the gap, and reads that with the restore's own reader. It compares the scan's reclaimed ids with its own, so none is reclaimed twice. It stops for good only where the history breaks, or a file is gone.

An idle database left the catalog unchanged, as a dead backup does. A lag that was counted from the catalog would have read 0 for both, so an idle backup now notes the time every 5 s.

## Figures

A primary and a standby of one node of each role, the backup, the follower, MinIO and `bench editorial` all shared three cores of a machine at a load of 130. That allowed 1,250 commits/s, so **the targets' 4,000 were not reached**.
The backup ran for 20 s and was stopped for 15 s, three times. The p99 is of small commits beside the load, about 900 in each phase.

| | first | second | third |
| --- | --- | --- | --- |
| The bucket's lag, mean and most | 0.9 and 1.9 s | 1.0 and 1.9 s | 0.9 and 1.6 s |
| The standby's lag, which includes that | 1.3 and 2.0 s | 1.5 and 2.4 s | 1.2 and 2.1 s |
| After the 15 s, the lag was under 4 s again in | 6.3 s | 5.4 s | 5.0 s |
| Commit p99 with the backup, and without | 78 and 46 ms | 72 and 33 ms | 44 and 32 ms |
| CPU for a commit: the primary, with and without | 1,340 and 1,420 µs | 1,290 and 1,210 µs | 1,190 and 1,260 µs |
| The same: the backup; the follower; the standby's nodes | 84; 60; 295 µs | 70; 51; 463 µs | 68; 41; 332 µs |

The p99 misses its 10% here. The primary's own CPU does not rise, so I take it for the other processes' bursts on the same cores, but only separate machines can show that.
From starting `promote` to the first commit took 13 s under that load, with the start of its JVM. With the load stopped, the command took 1.7 s.

In another run the standby had three ledger members and three stores, and 7 partitions to the primary's 4. Twelve writers made 41,188 commits, some of 6 MB. I killed the follower, a store whose disk I emptied, the backup for longer than the window, MinIO, the primary, the standby's leader, and the whole standby.
The promoted standby and a restore both equalled the writers' model, and the primary's export in every object, original version and count of reclaimed ids. The audit was clean.

## What stands in the way

- One process reads the log, and has one record in flight.
- After such a change of leader the follower reads all ids that were ever reclaimed, from the backup and from the standby. That grows with the database's age, and I have not measured it at size.
- A leap over a gap begins again if its follower dies, and the standby cannot be promoted until it ends.
- The index is built only after the promotion, so nothing is reclaimed for as long as a build takes.
