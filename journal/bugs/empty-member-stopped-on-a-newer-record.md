# An empty ledger member stopped while it copied a peer's state

**How we knew.** Forced recoveries on real processes, on a crowded machine, left no leader. In the run whose logs were kept, both emptied members had stopped because a record "needs cluster version 5". No release had this bug.

**Cause.** A member with an empty folder writes the first version until it hears a topology. It belongs to no database, so the replies of its peers teach it nothing. If the copy of the state came first, it could not store the log that comes with it. That showed only once ordinary logs held a record of version 5.

**Fix.** `StateCopy` takes the version from the copied state, before it stores any of the log.

**Why the simulator missed it.** All its nodes share one stored version, the newest.

**Test.** `EmptyMemberStoriesTest`, which failed before.
