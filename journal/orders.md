# Orders that come late, and what pauses and holds protect

**Problem.** A trial of 0.1.0 froze a gateway. The Java client's `resume()` timed out there and succeeded on the other one. The operator
paused and detached 100 objects; the first gateway thawed, ran the old `resume`, and all 100 went. The simulator had seen this too, and had
been taught to tolerate it: its last stage repeated orders "because a late copy can undo a later one". An order was idempotent, which had been
taken for enough. It is not, once another order lies between two copies.

## What an order must carry

| option | why not, or why |
| --- | --- |
| A request id, as commits have | It stops a repeat, but not an order whose only copy is late and whose sender gave up |
| A deadline on the caller's clock | Clocks differ, and the window is built not to depend on them |
| A version of all settings, compared and swapped | Two jobs that take different holds would refuse each other, and a refused pause is the unsafe outcome |
| **A ticket: the log's position and a nonce.** Each order names the effects that it would undo | Chosen. It costs one more call, which does not matter for orders |

The ledger logs an `Ordered` record in the same batch as the order's own, and remembers ten minutes of them. A ticket older than that memory is
turned away, since silence about what came after is not evidence that nothing did.

## Callers with no ticket

`curl` and programs written for 0.1.0 bring none, and an option is no fix. The gateway cannot know when a request that lay in its socket was sent, but it
knows that it was frozen: a timer that should fire every 250 ms did not. For 5 s after such a stall it dates tickets to the stall's start. It also
counts the time that it took to reach the ledger.

- The first idea was to refuse all orders for a few seconds after a stall. On a crowded machine that refuses ordinary pauses. Backdating refuses an order
  only if a conflicting one really came in between, and then as `UNAVAILABLE`, so a caller who still waits sends it again.
- Dating every ticket by the clock, and not by position, would refuse a `resume` that follows its own `pause` within one tick. So an order younger than 750 ms takes the present position.
- **A wrong guess.** A late `pause` seemed harmless. The first story showed two pauses with one reason, from the attempt that waited and its repeat, after which a
  bare `resume` was refused. An order with no ticket of its own is now also turned away if one with the same effect came after its date.

What remains: a delay in the network itself, which no gateway sees, and a repeat after a lost reply, which adds a second pause. Tickets cure both.

## Pauses

A `Resume` record ends all pauses, as it did in 0.1.0, and is written only for the last one. So stores and collectors still keep one flag. A `Pause` of
0.1.0 replaces the one before it on replay. Otherwise a member that replays two old pauses and a member that had saved past them would disagree.

## Holds

A hold only stopped the floor, so whatever was already due went under it. It now ends every sweep, and each tick says that it stands, so collectors do not search for sets
that the ledger would refuse. Nothing counts as due meanwhile; otherwise every backup's hold would have paged for a broken promise after ten minutes.

The simulator's last stage had used a hold to freeze the floor and check that due orphans still go. That needed the old behaviour, which is also what overlapping jobs want, so it became a hold that
starts at a TID. Such a hold stores its own floor and snapshot, because the clock forgets its marks once they expire, and the floor must be able to move from one hold to the next.

## The window's clock

The log's clock also measures lags, the life of request ids and holds, so it cannot simply stop in an outage. Ticks carry the part of it that did not count, and windows run on the difference. A step counts
only if a re-link was possible at both of its ends. A new leader has heard from nobody, so each election adds a few tenths of a second to the window.

"A commit that only puts references back" may use a full disk's reserve. The gateway knows sizes and references but not the old body, so the test is that nothing is created, every body keeps its size, and a reference is added.
Carrying each body's checksum through validation would be exact, and would cost every commit a checksum for a case that arises only on a full disk.

## TIDs are not a clock

Cutting the log measured "a minute" as a distance between TIDs. After a leader's clock had been a day ahead, TIDs rose by one a record, and a minute became weeks. The ledger's state now samples (position, clock) each second and thins
the samples as they age: a week takes fewer than 400, and an age is off by under a tenth. Truncation, `preview --last` and backdated tickets share it.
