# Short appends go over the nodes' transport

**The problem.** At 1,500 transactions a second, Ratis and its gRPC took 416 of 2,380 µs for each. A batch holds three commits at that rate, so nearly all of it is the cost of a batch: about 1.2 ms over three members.
On its way to one follower and back, a batch woke the appender's thread, gRPC's socket thread and executor on both sides and in both directions, and was framed by HTTP/2.

**The limit.** Two messages for each follower at 6 µs, and three fsyncs at 31: about 120 µs a batch.

## Options

| option | gain in a trial, in µs at saturation and at 1,500/s | why not |
| --- | --- | --- |
| A Raft of our own | 78 and 341, with no elections | The restart rule and every repair again, and a handover between two logs |
| All appends over the transport | 37 and 174, with no TLS | The transport lets short messages overtake long ones, and has no flow control. Both would have to be built, while gRPC stays for votes and for the upgrade |
| **Short appends to a follower that is in step** | not tried apart | Chosen. The cost is in the many short batches, and all the hard cases are in the rest |

`DirectAppends` takes over from the stream when a probe has got through and the stream has nothing in flight. It gives back for a second after a long entry, a timeout, or any answer but success.
So catching up, lost disks, flow control and the copy of a state run on the code that they ran on before. A follower has at most 16 short calls open.

A cluster that is not finalized cannot encode the probe, so it stays on the stream with no further rule.

The calls have a loop of their own, which replaced the thread that submitted entries to Ratis. The trial used the ledger's loop, where one long task would have started an election.

## Traps

- The stream's thread may read a segment from disk while it builds a request. Under the appender's monitor, that would have held up the loop, and with it the other follower.
- Under steady load the stream always has something in flight, so waiting for a quiet moment would wait for ever. It is held back for up to 20 ms instead.
- The stream would be idle for days, and a firewall may drop it. It gets a second in each minute.

## What it costs

A long entry waits for the calls before it to be answered, at most once a second. If only the nodes' port falls silent, a follower is sent nothing for a second.
The calls have TLS when the transport has, which is whenever a node is not on loopback. On loopback they have the transport's handshake and no encryption, as the stores' copy of the log has.

What is left of Ratis is its threads on each member: the log's writer, the executor that answers, the leader's event thread and the one that applies. [one-thread.md](one-thread.md) has the figures.
