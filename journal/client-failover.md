# Getting past a frozen gateway

**Problem.** A killed gateway resets its connections, and a call can move at once. A frozen one takes the bytes and says nothing.

The options were reasoned, and only the last was built:

| option | against it |
| --- | --- |
| gRPC's own balancing and retries | It judges a gateway by its connection. Keepalives notice a freeze after 20 s at the soonest, and until then it gets its share of new calls |
| Hedging: send a second copy after a short wait | When the ledger is what is slow, every client doubles the load. And a refusal from one copy would race with the other copy |
| One attempt at a time, with a timeout; then avoid that gateway until it answers a probe | The calls of the first 2 s wait out the timeout |

The probe is an empty read, which shows that the gateway runs and reaches a leader. A status would show the same, but lists 1,000 nodes.
With one of two gateways stalled, fewer than 5 of 50 successive commits go to it (`ClientFailoverTest`). `ClientTest` kills and restarts
all 12 nodes in turn under racing transactions, and finds each counted once.

## Traps

- gRPC's reconnect backoff grows to 2 minutes. The probe resets it, so a gateway that returns is used within a moment.
- At first each probe reset the backoff of every connection. The load generator has 450 to each gateway, so a dead one was dialled
  1,800 times a second. A probe now dials one, and the rest follow once it is answered.
- Each attempt that times out is an HTTP/2 reset, and Armeria closes a connection after 400 in a minute. Under `chaos`, any stall therefore
  failed the connection's other calls too. Gateways now allow 100,000 in 10 s.
- "Nothing was stored" speaks of one attempt. If an attempt goes unanswered and its repeat gets `UNAUTHENTICATED`, the first
  may still commit, so the client reports `UNAVAILABLE`.
- A request id is remembered for 10 minutes, so the timeout may be at most 8. **Wrong at first:** the deadline was checked before the pause
  between attempts. A machine that ran out of memory froze a client for 3 minutes, which showed that a process could wake from that pause
  and repeat a commit arbitrarily late. The clock is now read after the pause.

## Attachments

Writing the chunks first and the manifest last would lose the early chunks of any upload that outlasts the grace window. So the manifest is
rewritten with every four chunks: each write is a use, which restarts the window of all below it. The rewrites grow with the square of the
length, but by arithmetic add only 0.1% at 1 GiB and 10% at 100 GiB.
