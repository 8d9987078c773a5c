# Clients that stall

## The problem

The gateway's budget counted calls that had a token. Probes, the page and refused calls were outside it, and the HTTP server kept
their bodies and streams. And a reply that had been handed to a socket outlived every timeout, so one client that stopped reading
held the memory for large calls for as long as it liked.

## Replies and uploads that do not move

| option | verdict |
| --- | --- |
| A deadline of 2 minutes | Kept as the outer limit. Alone, it blocks others for that long |
| A deadline by size | Not built: many replies that share one slow connection would all miss it, at every retry |
| **Bytes moved on the connection, judged only while others are refused** | A slow client is left alone until it does harm |

On a gateway with 256 MiB, one client asked for 40 replies of 4 MiB and read none. Another's read of that size was refused for 4.7 s, and
then served.

The socket has to be closed from the first handler of the pipeline. Closing the channel begins HTTP/2's graceful shutdown, which
waits for the very streams that are stuck.

## Requests without a token

Refusing new ones past a bound would let anybody fail the liveness probe, so the oldest is cut off instead. That took three more steps.

1. Armeria's log of a request completes with the reply, even while the request is still open. Counted that way, the bound was never reached.
2. Its delay before aborting such a request is a timer that is never cancelled, and holds the request for all 30 s. It is now off.
3. The bound then held against one connection, which sent 2.1M streams in 12 s. But connections that each sent 1,000 streams and
   a window of 0 still exhausted the heap after 470 of them: a histogram showed 40,000 requests. Our reading is that an event loop reads every ready socket
   before it frees what was cut off. So while twice the bound awaits freeing, nothing is read from a client that has shown no token.
   After that, 900 such connections left the gateway serving, as did 900 that pipelined HTTP/1 requests.

During such a flood, probes and new connections can be cut off too; connections that have shown a token go on. Connections that
send nothing are bounded only by their number, so enough of them keep new clients out.

## A commit that is too large for one gateway

`TOO_LARGE` says that nothing was stored. Asking the ledger for the request id is not enough for that, because the first copy may still be on
its way through a larger gateway. So the answer is `UNAVAILABLE` if the id has committed or if any gateway has the memory, which also
sends the client there. Returning the TID would mean comparing the content, and so converting the commit that does not fit.
