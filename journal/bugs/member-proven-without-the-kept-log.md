# A member that had lost part of the kept log counted as sound

**Found by** a model, by reading. A test then showed it.

**Cause.** A member's log was judged against its saved state only. Entries below that state, which the stores might still need, could
be lost to damage while the member was proven. The status was then healthy with one copy fewer of those commits, and the damaged files were deleted.

**Fix.** A member reports itself as proven only while its log reaches back to the cut, and keeps the files that it set aside until then.
It still votes, since its state has all that it acknowledged.

**Cost.** The lost entries are not fetched again. The status is unhealthy until the stores have them, which takes seconds unless stores are down or behind.

**Test.** `DamagedLogTest.aMemberThatLostLogBelowItsSavedStateIsNotProvenWhileThatPartIsKept`.
