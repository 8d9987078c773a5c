# A vote that a full disk refused kept its locks

- **Found by** an independent tester (a model), by reading. A story confirmed it.
- **How it showed.** A `prepare` kept its locks after a conflict, and its resolution was then `UNAVAILABLE` for lack of room. A detach from the same folder, which would have made room, got `CONFLICT` until the lease ended.
- **Cause.** Only [a final refusal](refused-prepare-kept-its-locks.md) gave the locks up.
- **Fix.** The leader also ends them when a disk has no room for the request. A repeat may then meet a new conflict, as it may after an election.
- **Tests.** `aResolvedVoteThatFindsNoRoomHoldsUpNoDetach`, which failed without the fix.
