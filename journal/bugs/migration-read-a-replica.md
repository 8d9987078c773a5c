# The migration copied a lagging ZEO replica

**How we knew.** An independent tester (a model) gave the command a `<zeoclient>` with a replica and a primary. `--finish` exited with 0, and the new site had 100 of 120 documents.

**Cause.** The command forced `read-only`, and a read-only client takes whichever server answers first.

**Fix.** It asks for a writable server, with no fallback, as a site does. Asking writes nothing. If none answers, it refuses.
RelStorage's `replica-conf` can also fail over to a standby, and no call tells a standby from the primary on every SQL server. So that setting is refused. This came from reading.

**Not chosen.** Asking every server and taking the newest would still take a replica while the primary is down.

**Cost.** A ZEO server that was made read-only to stop the site must be made writable again.

**Tests.** `test_only_a_primary_that_is_left_alone_ends_it` and `test_a_relstorage_that_may_fail_over_is_refused`.
