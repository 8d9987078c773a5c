# A gateway's call stays on one thread

**The problem.** At 1,500 transactions a second, each woke threads 40 times, and messages, wake-ups and HTTP/2 took 636 of its 2,380 µs. In a gateway, a call went from the server's thread to a lane, to the node's socket thread, and back the same way.

**The limit.** Four system calls for a call and its question to the ledger, about 25 µs a transaction, and no wake-up but the kernel's.

## Which loops share a thread with their sockets

A trial ran every role's loops on the node's socket thread, and gained nothing at saturation and 229 µs at 1,500 a second. [An earlier one](transport.md#socket-threads-or-loops-that-do-their-own-socket-work) had gained 15% of the CPU with connections for each loop.

| role | decision | why |
| --- | --- | --- |
| gateway | Each lane is a `SocketLoop` on one of the server's threads, with its own connections to the ledger | It has no disk. Heartbeats stay on the node's shared connections, so a long task does not make it look dead |
| ledger | unchanged | Its loop is the one part that cannot be spread, and its socket thread must carry appends while the loop applies a huge commit |
| store, collector | unchanged | A loop may wait for the disk, and would stop answering pings. With [the gateways' memory](gateway-cache.md) and [lazy pulls](stream-pulls.md) they get far fewer messages |

Calls to stores keep the shared connections, since a connection for each lane and store would be thousands on a large fleet.
A call goes to another lane if its own has over twice as many open, so that one busy connection can still use them all.

**A mistake, found by reading.** Lanes were half the cores, and the server's threads the other half. Merged, a gateway with two cores would have had one thread for everything. It now has lanes for three quarters of its cores.
