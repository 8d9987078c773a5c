# A ZODB transaction committed what it had read from lost commits

**How we knew.** An independent tester (a model) kept a transaction open while the cluster's folders were put back to an older copy. It had read a payment, which was lost, and written a shipment into another object. The commit went through, and left a state that no history had.

**Cause.** A prepare names the versions that it writes and checks, but no snapshot. ZODB does not check what it only reads. The storage learned of the loss from the feed, at the next transaction.

**Fix.** After the prepare, the vote asks for the present history. If that is not the snapshot's, it reads at the snapshot, and a refusal is a `ReadConflictError` (`test_recovery.py`). A link to an object that was lost is now that conflict too.
It costs a commit one empty read, while its locks are held.

**Rejected.** Asking before the prepare leaves a gap, since the prepare is repeated through an outage. Always reading at the snapshot would fail every upload that outlasts the window.
A snapshot in `PrepareRequest` would save the call, and is the better end; it changes the protocol.
