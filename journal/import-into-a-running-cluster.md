# Import loads a running cluster

## The problem

200M objects cannot go through the log in reasonable time, yet every replica is meant to be a function of that log. And an
export must read bodies at one TID while the stores keep punching them away.

## Import: options

Only the last was built; the others were ruled out by reasoning.

| | for | against |
| --- | --- | --- |
| Ordinary commits | No new code | Cycles and preserved ids need special cases, and every byte passes the ledger's leader |
| Write the stores' folders offline | A failure leaves nothing behind | Placement must be known before any node runs, and on a fleet the folders must then be shipped |
| **Send to the running stores** | The same on one machine and on many; any number of senders; reuses the store's own write path and fsync | A failed load leaves a closed database |

Two log records bracket the load. `Loading` closes a new database to commits. `Base` opens it, and says how many objects each
partition got. That count is the whole defence against a copy that was down, wiped, or replaying the log from its start: it
reaches `Base` with another count, stops there, and is copied from a peer. (At first it declared itself damaged, which sent operators to look at a sound disk.) The first plan was a new rule in the
replica, "never replay past a base"; the count made it unnecessary.

Reclaimed ids are restored as ordinary `Condemn` and `Execute` records, so stores and index learn them by the code that they
already have.

An interrupted import at first meant deleting the cluster. Yet every step could already be repeated, since a lost answer must be:
only the import's name, a random number, kept a second run out. It is now the file's hash, taken during the check. A second run
sends everything again; asking the stores what they lack would save bytes, and need a protocol of its own.

A file with a flaw can never be finished, so it is checked whole first, and so read twice. The check needs two bitmaps, of ids
defined and ids referred to; only if they differ is the file read once more, to name the line.

Versions are not preserved. With old versions, imported objects would show in the empty database's first snapshot, and a
client's cached version from before a restore could pass a conflict check.

## Export: why a pin

A hold on the floor with snapshot reads looked like enough, and is not: garbage that is already due is still reclaimed meanwhile,
so the file could hold an orphan and lack what it refers to. Export therefore reads a marker's checkpoint, and asks every copy
beforehand to stop punching, under a 15 s lease. The cost is that no space comes back during an export.

## Measured

10M objects of 64 bytes with two references each, the default local cluster, one run each at `343dd4d`. The 32-core machine had a load
average above 80 throughout, and times include starting the JVM.

| | JSON Lines | binary |
| --- | --- | --- |
| file | 1,421 MB | 747 MB |
| check alone | 9.7 s | 5.3 s |
| import, with its check | 34 s | 47 s |
| CPU of the importing process | 55 s | 38 s |
| export | 12.6 s | 10.1 s |

The binary import used less CPU and took longer, which on that machine says more about its neighbours than about the format. The
first import's 27,931 unreachable objects were reclaimed, the export held the other 9,972,069, and both clusters passed an audit.
