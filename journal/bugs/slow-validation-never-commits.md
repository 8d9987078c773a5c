# A commit that took over 20 s to validate was never made

**Found by** a model, while it tested the fix of [wide commits](wide-commit-blocked-the-stores.md).

**How it showed.** One commit replaced 4,000,000 scattered references in 40,000 objects, with one store, on four busy cores. Each of
three attempts ended in `UNAVAILABLE`: "the commit could not be validated in time". No node stopped.

**Cause.** The leader remembers writes and reclaims for 10 to 20 s, and sent an older validation back. The gateway then started from nothing.

**Fix.** A validation that lasts tells the leader every 2 s which objects it writes and checks. Before the leader forgets a generation, it keeps for that request the
writes to those objects and the reclaimed sets (`WatchedChanges`). The gateway also always has time for a second validation, since only that one can refuse.

| option | why not |
| --- | --- |
| A second pass that asks only about versions and reclaimed ids | With 100,000 checks it is as slow as the first |
| A longer memory for all | It grows with every write of the database, and the heap cuts it short under load |

**Cost.** Up to an eighth of the smallest heap, on the leader. A commit that finds no room there, or meets an election, is validated again as before.

**Tests.** `CommitPathStoriesTest.aCommitThatTakesHalfAMinuteToValidateIsMade`, the story after it, and `RecentChangesTest`.
