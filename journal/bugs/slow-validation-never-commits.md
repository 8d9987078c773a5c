# Open: a commit that takes over 20 s to validate is never made

**Found by** a model, while it tested the fix of [wide commits](wide-commit-blocked-the-stores.md).

**How it shows.** One commit replaced 4,000,000 scattered references in 40,000 objects, with one store, on four busy cores. Each of
three attempts ended in `UNAVAILABLE`: "the commit could not be validated in time". No node stopped.

**Cause.** The leader remembers writes and reclaims for 10 to 20 s, and sends an older validation back. The gateway then starts from nothing.

**A fix to try.** An object that existed can only have been reclaimed since. So a second pass need ask only about reclaimed ids, which
reads no header, and again about the versions of the written and checked objects.

**Test.** `CommitPathStoriesTest.aCommitThatTakesHalfAMinuteToValidateIsMade`, which is expected to fail.
