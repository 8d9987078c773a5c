# A late copy of an edit was applied again

A commit of only edits has no version to conflict on, and the ledger forgets a request id after 10 minutes. So a copy that a proxy held for longer was made a second time.
Its `drop` could detach a child that had been linked again. A gateway already refused what it had itself held too long, but no node sees a delay in the network.

A request may now name `after`, the newest TID before its first attempt. The ledger saves the TID of the newest commit whose id it has forgotten, and refuses an unknown id with an older `after` as `EXPIRED`.
That refusal is logged like any other. The Java and Python clients set the field for edits, from a read of no ids that they reuse for 4 s. A wrong clock can then cause only a refusal.

| option | verdict |
| --- | --- |
| The client's time of day | It would depend on that clock |
| An order's ticket | It needs the operator's token |
| Refuse a TID that is over 10 minutes old | An idle database has no newer one to give. For the same reason, forgotten refusals and aborts do not count |
| Remember the ids of edits for good | No bound on memory |
| Require the field | `edits` are specified without it |

A first design dated each call anew. An application's own repeat could then name a TID after its first attempt's commit, and that copy could be late too. So a client keeps the TID of up to 10,000 requests whose outcome it left open.
A repeat from another process must bring the same `after` itself. A caller of the bare API that sends none is protected only for the 10 minutes.

`ListEditStoriesTest` sends the late copy, also after all members have restarted. `EditDatesTest` and `test_failover.py` check the clients.
