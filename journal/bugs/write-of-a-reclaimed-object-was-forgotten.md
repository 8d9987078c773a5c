# A write of a reclaimed object was forgotten

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A first attempt with no date, which wrote only reclaimed objects, was `forgotten` and not `RECLAIMED`.
- **Cause.** [The search for a version](late-repeat-was-taken-for-new.md#requests-without-a-date) that shows the request to be new did not look behind a reclaimed object.
- **Fix.** It also reads a snapshot from the start of the window.
- **Tests.** `aNewUndatedWriteOfAReclaimedObjectIsToldSo`.
