# Upgrades without a stop

**Problem.** Every upgrade stopped every node. The handshake demanded equal versions, encoders wrote only the newest schema, and a node relabelled its folder at its start, so there was no way back.

## What may be written

The topology carries one cluster version, so every node already learns of it. Each message and each piece of the log starts with its schema, which costs one byte. Its cost in time was not measured.

| option | why not |
| --- | --- |
| Agree on a schema in the handshake | Two new nodes would exchange fields that neither may store, and Raft has no such handshake |
| Reply in the request's schema | A node that has not yet heard of the rise would get log records with fields missing |
| Switch every partition at one TID | Not needed: versioned rows name their schema |
| Drop a newer field when writing the older schema | The leader applies its own batch without decoding it, so its state would differ from its followers'. Writing such a field throws instead |
| A checked-in table of ids | `@RequestId` already fixes them. Forms are frozen only at a release, so work between releases edits no shared file |

Nodes hear of a rise at different times. A message in the newer schema proves that the rise has committed, so its receiver marks its folder and takes the rise before it acts.
Only messages of the node's own database count. Otherwise a new database with the same secret could finalize an old one.
The same byte stops a program that is too old, after the handshake has authenticated the peer.

Backups send no heartbeat, so their report in the log names their newest version. Imports and exports are not known to the ledger, and fail with the reason.

**Not covered.** Rows that are encoded by hand or name no schema are only kept right by the rule in `docs/reference/formats.md`. The simulator runs one version. A node whose disk is at zero when the rise comes cannot mark its folder, and stops.

## Passing the lead on

Ratis's own transfer skips the pre-vote, on which the restart rule relies. So the leader ends its term, fences the others so that they stop believing in it, and asks the one with the longest log to stand at once.

Five members and ten other nodes ran on seven shared cores of a machine with a load of 50 to 80. Four HTTP clients committed, and the leader was stopped again and again. The rows are separate runs, and the last had the lowest load.

| | slowest commit, each time | from stepping down to a winner |
| --- | --- | --- |
| SIGKILL, which is what SIGTERM amounted to | 1,334, 1,405, 1,610 ms | |
| stand at once | 553, 719, 761, 1,013, 1,043 ms | 320 to 580 ms |
| and connect first | 476, 539, 541, 559, 740 ms | 120 to 200 ms |

The wrong guess was that the election timeout was all of the wait. Followers have no Raft connections of their own, so the candidate opened them, with TLS in a cold JVM, while nobody led.
For the last row they connected just before the leader stepped down. That step was dropped when `LeaderExitWatch` began to keep those connections open; all rows predate it. In a sixth trial of the last row no commit was under way. The rest of the wait was not broken down.

## The gateway

Refusing calls with 503 would fail clients that only handle a refused connection. So a gateway closes its port, answers all that arrives on open connections, and closes each after its next call.

| whole `upgrade`, same machine, before "connect first" | commits | failed | slowest |
| --- | --- | --- | --- |
| 11 nodes, 16 Java writers | 27,983 | 0 | 508 ms |
| 15 nodes with five members, the same writers | 36,467 | 0 | 1,142 ms |
| beside those, four plain HTTP clients | 8,646 | 0; six connections were refused, and none was reset | 1,118 ms |
