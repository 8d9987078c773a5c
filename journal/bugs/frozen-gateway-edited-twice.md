# A gateway that woke from a long freeze made an edit again

**What went wrong.** A gateway froze with an edit in hand, or in its socket. The client's repeat committed through another. If the first woke more than ten minutes later, the ledger
had forgotten the request id, and the edit committed again. A repeated `drop` detaches a child that has been linked again since. A write was never exposed: its version had changed.

**How it was found.** An independent tester (a model) asked what had leaned on every commit naming a version. `ListEditStoriesTest` then showed it for both cases.

**The fix.** A gateway gives up, as `UNAVAILABLE`, any commit or prepare that it may have held for five minutes. It looks after validating, since the leader turns away an old validation anyway.
A call that arrives within 5 s of the end of such a freeze counts as sent at its start, as operators' orders already did.

For orders, stalls that follow each other count as one. That would let five minutes of stutter refuse every commit, so commits go by the longest single stall.

**What is left.** No node sees a delay in a proxy, or a pause during which the machine's monotonic clock stands still. Only a date in the request could cover those.
