# New stores followed a ledger node that had no log, and commits stopped

**How we knew.** An independent tester (a model) grew a small site with `winnow up --stores 3 --ledgers 3`, as the manual says, and had not yet run `ledger add`. Every commit was refused, with "stores are 480935 ms behind the log". That outlasted a restart, and ended when the two new ledger nodes were stopped.

**Cause.** The leader told the new copies that the log's start was gone. A puller believes that only when no other feed has the records, and until the members first change, every ledger node is a feed. One that waited to be added answered that its log ends at 0, which was the copies' own position.
So both counted as up to date and as serving, never fetched a copy, and outvoted the real store in the measure of the lag.

**Fix.** An answer from a feed with no log is never final.

**Test.** `CopyingTest.aNewCopyDoesNotFollowALedgerNodeThatHasNoLog`.
