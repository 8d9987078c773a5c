# Many calls on one stream

**Problem.** At the throughput ceiling the gateways' HTTP/2 server took 190 µs for each read and commit, and the client's
about as much. The profile was flat: headers to compress and parse, a stream to open and close, a context and a log for
each call. Little of it was ours to tune.

| option | against it |
| --- | --- |
| Batch several calls into one | With 900 clients that each have one call open, there is nothing to batch |
| Our own protocol on a second port | Stock gRPC libraries could not use it, and it needs its own TLS, limits and load balancing |
| **A gRPC stream that stays open and carries numbered calls** (`Pipe`, `6e8f6c6`) | Chosen. One data frame each way for a call |

Only the last was built; the calls that it replaces remain, for large messages and other clients. One run each of the editorial
load on a shared machine, at a load average over 100. CPU time for each commit with its read:

| | a stream for each call | pipes |
| --- | --- | --- |
| the gateways' HTTP/2 threads | 307 µs | 145 µs |
| the client's network threads | 208 µs | 113 µs |

The second run also had Netty's leak sampling off, which was 3% of the first figure. On a quiet machine at 4,000 commits/s the
HTTP/2 threads now spend more time in the kernel than in Java: what is left is one read and one write for each call.

## What a shared stream loses, and how each is made up

| a stream for each call gave | a pipe |
| --- | --- |
| Large replies interleave with small ones | Takes only calls under 64 KiB. A read of over 1 MiB is answered `ask_alone` and done twice; attachments skip the pipe |
| A deadline, and a reset that drops the unsent request | The client keeps one timer for the pipe. After one late call it opens another, and cancels the old once nothing is awaited |
| The server's 2-minute timeout frees what a stuck client holds | It still does. The client moves to a new pipe every 30 s, so the server needs no rule of its own |
| Flow control for each call | The gateway stops reading at 1,024 open calls, and a call is open until its reply has left |
| A slow callback holds up only its own call | gRPC runs one stream's callbacks in turn, so a callback that made another call would have waited for itself. The client completes futures on its own threads |
