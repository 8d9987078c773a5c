# Consensus: Apache Ratis, behind a gate

## The choice

Trials made before the build, with three processes, fsync on and 1.5 KB commits batched by the leader:

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9, own store |
| --- | --- | --- | --- |
| saturation, commits/s | 120–187k | 109–121k | 254–257k |
| p99 at 40,000/s | 8–33 ms | 197–233 ms | 3–17 ms |
| gap after killing the leader | 1.1–1.4 s | 0.9–1.2 s | 2.1–3.0 s |

Ratis is fast enough, actively kept, and brings its own log and transport. The ledger sees only the
`Consensus` interface.

## What its source showed

The adapter leans on internals, so check each row before changing the version. The first was met in the
trials. The rest come from reading the source; not all were reproduced.

| Ratis 3.3.1 | the adapter |
| --- | --- |
| Never lowers a follower's match, so a wiped follower is never refilled | `Appender` resets the match to nothing. The trials' cure set it to the follower's word, which claims a match that nobody checked |
| Checks an append's term under its lock but extends the log outside it, so a vote can slip between | `Gate` serialises both; composed appends are off |
| With no previous entry named, lets a follower commit one entry more than it was sent | `Appender` clamps the commit index |
| Drops a wake-up that comes while the sender is not waiting | `Appender` keeps it |
| Never fsyncs a folder: a new segment or a vote can vanish with the power | `LogFolder` does, before the acknowledgement |
| Refuses to start after a torn write, and takes unsynced bytes for synced after a kill | `LogFolder` trims and fsyncs each file first |
| Keeps an old log that reaches past an installed snapshot, even where it is wrong | Its installation is not used. The server is closed, the state copied, and the log opened as at a start |
| Sizes its write buffer and messages by the largest entry | Entries go in as 1 MiB pieces, so a 96 MiB commit needs no 96 MiB buffers |
| While a follower is down, drops too little of its cache, which grows with each large entry | `Eviction` trims it by reflection. `EvictionTest` fails if that stops working |
| A leader that lost touch sits out for 10 s; a 60 s freeze closes the server; a channel backs off for up to 2 min | 1 s; never; a refused vote request reconnects |
| A follower gives no pre-vote for 500 ms after it last heard its leader | `RatisVoter` clears the leader by reflection, [once its process has ended](leader-exit.md) |
| Forgets an append after 3 s, sends more, and queues them all on the follower | `Intake` [stops reading](bugs/slow-follower-ran-out-of-heap.md). `Appender` remembers what a stream still owes |
| Waits for a full stream on the thread that sends heartbeats | `Appender` looks at the stream first, by reflection |
| Can [deadlock](bugs/closing-the-log-could-deadlock.md) on closing its log | `Eviction` replaces the trimming thread |
| Serves its admin and client calls on the Raft port | Refused |

Members are known to Ratis by position, and addresses come from the settings. That moves a member without
Ratis's reconfiguration, which would have had to be reconciled with the restart rule: who must compare
logs, when the lost disk held the newest membership? The price is a fixed number of members.

## Latency of one append

`AppendBenchmark`: three members in one process, 6 KB entries, one in flight. Variants ran in turn, four
rounds of 1,000 appends, on a 32-core machine at load 60 to 100, where a bare write and fsync took
1.0–1.3 ms. Only large or consistent differences mean anything.

| variant | p50 in each round, ms | kept |
| --- | --- | --- |
| 4 KiB preallocated, followers told of each commit at once | 3.7, 2.7, 3.4, 3.5 | |
| 256 KiB preallocated | 3.0, 2.2, 2.8, 2.9 | yes: 15–19% lower in every round |
| no separate notice of commits | 3.5, 2.7, 3.0, 2.9 | yes |
| gRPC handlers on the socket's thread | 2.9, 2.8, 3.3, 3.5 | no: no clear gain, and votes fsync there |
| one socket thread, no heartbeat channel | 3.0, 3.2, 4.5, 4.6 | no |

The notices (in 0838b73, removed by fdd603c) were built on the guess that replicas would pull
from followers. They pull from the leader, and a follower hears of a commit with the next append anyway.

The profile is flat: no method has 3%. An append costs about 4 ms of CPU over the three members on that
machine, compiler included, much of it in wake-ups and system calls. That is a cost for each batch, not
each commit. 

**Raft stays on its own gRPC stack.** Moving it to the nodes' transport looked like one of the three largest gains left. Times for each
thread on a quiet machine said otherwise. At 22,000 commits/s gRPC's threads took 0.65 of the 22 busy cores, over all three members, and
that includes the followers' own handling of appends. An append would cross about as many threads either way, because the hand-offs are
Ratis's: appender, log writer, commit updater, state machine. The gain would be 1 or 2%, for writing a pipelined sender ourselves. Not built.

**Old files are freed off the writer's thread** (`5144198`). Ratis deletes cut segments on the thread that writes the log, and all members
cut at the same record, so no quorum is free of the wait. On a file system that discards, an unlink waits for the disk: once for each
4 MB, or 14 times a second with the real mix of bodies, and for many files at once when a node returns and the cut catches up. `Pruner`
holds the files open while Ratis unlinks them, and closes them itself, eight at a time. This came from reading Ratis's source, and its
effect was not timed alone. With it and paced punches, p99 with the real mix was 37 ms in a run of 12 s, where it had been 904 ms.
What remains there is the disk: 466 MB/s and 85% busy, with a batch's p99 at 13 to 28 ms against 5.

## A change of leader

The election timeout is 500–900 ms. On the default cluster with no other clients, on a 32-core machine at
load 80, the time from `kill -9` of the leader to the next acknowledged commit over HTTP was 1.27–1.95 s
in 12 kills, median 1.46 s, with no election beyond those 12. With all eleven nodes on two shared cores it
was 1.35–1.73 s in 4 kills, and there was one election that no kill caused.

The margin to the 2 s target is thin. A Ratis follower sleeps a whole timeout before it looks at the clock,
so it can notice a death up to two timeouts late. A shorter timeout was not tried, because the same setting
makes a leader step down when its followers are slow.

## A restart reads the whole log twice

Commits had stopped for up to 22 s when every member lost power, and we did not know why. With a log of 7 MB, three members on two cores each took 7 s from their start to a leader: 2 to 3 s for the
process, 3 s for a cold Ratis to open and compare, and the rest for the election. With 1.9 GB, kept for a frozen store, they took 16 s, and two fifths of the profile was checksums. `LogFolder` reads every
file, because Ratis refuses a damaged one, and then Ratis reads them all again.

Ratis's pass builds its index, and cannot be left out. Ours now runs in parallel (`8ce7ecc`). Alternately, on four cores each of a busy machine, that log took 11.0, 11.9 and 12.6 s before, and 9.0, 9.8 and 13.2 s after.
The gain is small and not certain. The time still grows with the log.

## Faults found by running it

- A healthy member stopped in about one first boot in ten on a busy machine. Ratis interrupts the threads
  of a finished election; that closed the channel of a folder's fsync, which looked like a failed disk.
- A read that came while the log was opening threw the same error as a read below the cut. Stores took
  their position for gone and copied whole partitions; during a forced recovery, the one usable copy
  replaced itself with one that was ahead. Reads now wait for the log.
