# A test of two-step commits and undo

An independent tester (a model) listed what the manual promises of `prepare`, `finish`, `abort`, `undo`, `restore-subtree` and the Python client, and tried it on real processes.
Eleven nodes with `memory-mib` 768 and the clients shared four cores of a busy machine, so the times are rough. No confirmed commit was lost, and no read was wrong. Two bugs stopped or refused work that should have gone on.

## Under load and faults

Fifteen Python threads ran under a window of 3 s. They moved money between 12 objects, linked cycles of orphans at the moment when these fell due, prepared 8 MiB at a time, and undid detaches during pauses.
Meanwhile the leader, a gateway and a store were each killed and each frozen for 7 s, the leader and a store lost their folders, and all nodes were killed at once.
The record had 2,297 commits and 1,136 aborted or abandoned transactions. A second run after the fixes below, with 2,866 and 1,517, was as clean.

| promise | check | result |
| --- | --- | --- |
| A finish inside the lease succeeds, through any fault | every finish, with 53 of 8 MiB | kept |
| Locks keep written and checked versions | each object's versions form one chain, and 2,738 snapshots have the right total | kept |
| A finish and an abort that race agree, and repeats give the same answer | 390 races, 400 repeats at the end | kept |
| The feed has each commit once, at its finish, and nothing aborted | a subscription against the record | kept |
| What a prepared transaction links is not reclaimed | 160 cycles, most held for 5 s or more, read back; 7 others were refused at the prepare | kept |
| An undo during a pause restores body and order, also past the window | 15 undos | kept |
| An audit is clean | at the end | kept |

## One at a time

| tried | found |
| --- | --- |
| A search of every node's files for bodies that were aborted, lapsed, or finished and replaced | Gone within 38 s, with the lag shown meanwhile. The backup had only the finished one |
| A restore of a backup that ran while two transactions were prepared | Neither shows, and `finish` is `EXPIRED` |
| A forced recovery that lost a finish, an abort and a prepare | The first two are prepared again, and the third is `EXPIRED`. A read at the lost TID and its undo are refused. The manual did not say so, and now does |
| An undo of 100,000 objects, by command and from Python | Every body is back, after 23 s and 11 s |
| `restore-subtree` of two tops that share a child, under a locked parent | One copy of the child, linked when the lease ended |
| About 30 malformed, contradictory or out-of-range requests | Each got a quick and clear answer |
| The text of `EXPIRED` | It said "nothing was stored", which is not known after 10 minutes. It now says that too |

Not tried: holds, full disks, a drain, TLS and proxies, the Java client under faults, and an undo that waits for a sweep's approval.

## Waiters stopped unrelated commits

Clients kept sending commits of objects that one stuck transaction had locked, while another client wrote an object of its own. One run each, of 10 s:

| waiters | the unrelated commit | before | after |
| --- | --- | --- | --- |
| 600, of four small writes | small | p50 292 ms, at most 2.6 s | p50 13 ms, at most 0.2 s |
| 300, of 200 KB | small | 21 of 26 `UNAVAILABLE` | 0 of 23 |
| 300, of 200 KB | 20 KB | 16 of 23 | 0 of 15 |
| 3, of 15 MiB | 2 MiB | 41 of 44 | 0 of 31 |

There were two causes. A gateway reserves memory for the references that a validation may fetch, 24 KiB or more, and kept all of it while the ledger decided. It now keeps only what the commit holds.
The first version did so for every commit, and `MemoryStoriesTest` failed, since two lists of 200,000 references then waited at once. A commit that holds so many now keeps its whole turn.

And waiters counted against the leader's memory for commits with no bound of their own. `WaitingRoom` gives them one. For those past it, these answers were weighed by reasoning:

| option | |
| --- | --- |
| `CONFLICT` at once | A large transaction could never wait, and would starve as it does without locks |
| `UNAVAILABLE`, and nothing more | The same, and it would never get its `CONFLICT` |
| **`UNAVAILABLE`, and its place in the queues is saved for 2 s** | Chosen. The client holds the bodies. The costs are that it sends them again and again, and that a client which never comes back delays the others for 2 s |

## A rescue stayed refused after the lock had gone

A `relink` under a parent that was locked for 8 s failed after 20 s, its whole timeout, with "this request was refused before". A wait of 4 s for a lock is a final refusal of that request id and content.
A rescue's id comes from its ticket, and the clients keep the ticket of a slow call, so every repeat was refused unless the parent changed. A whole `undo` advised `--links-only`, to keep edits that nobody had made.

A new ticket would forget the detaches since the old one. So the leader now answers a rescue with `UNAVAILABLE`, names the object, and logs no refusal. `LockWaitStoriesTest` failed for both bugs before the fixes.
