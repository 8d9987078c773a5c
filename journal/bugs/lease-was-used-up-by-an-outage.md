# An outage of the gateways used up a lease's five minutes

- **Found by** an independent tester (a model), by reading. A story confirmed it.
- **How it showed.** After five minutes with no gateway, a prepared transaction had kept what was left of its lease, but no renewal could lengthen it. Staged parts fared the same.
- **Cause.** [`LeasePauses`](staged-parts-lost-their-lease.md) moved the lease's end, and not the limit on its renewals.
- **Fix.** Its `Renewed` record says how much time does not count, so the limit moves too, also for the next leader. That begins when an upgrade is finalized.
- **Tests.** `aLeaseIsRenewedForItsFiveMinutesAfterAsLongWithoutGateways`, which failed without the fix. The oracle now also caps the pauses of staged parts by the time that has passed.
- **Cost.** A field in `Renewed`, and one in the ledger's state.
