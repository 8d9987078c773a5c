# An audit called a sound index wrong after a store restarted

- **Found by** the simulator, with seed 124178. The code is that of 0.5.0.
- **How it showed.** The audit reported "reachable objects that the index takes for orphans", which pauses reclaiming and asks for a rebuild. Nothing was lost.
- **Cause.** A commit that the judge had not reached had linked orphans again. To excuse their marks, the audit asks the stores what they refer to. `Mark.referentsOf` took each request's ids out of the partition's share, so when a store failed, the next was not asked for those.
- **Fix.** Each store is asked from a copy of the share. The only other question that moves on to another store keeps no state between attempts.
- **Why it was missed.** It needs a store to fail during one short step of an audit, while a revival is unjudged. One of 19,000 new seeds did that.
- **Test.** `AuditFaultStoriesTest.whatAnUnjudgedCommitLinkedAgainIsAskedOfTheNextStoreToo` fails without the fix.
