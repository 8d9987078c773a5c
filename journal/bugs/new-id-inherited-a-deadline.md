# newId failed long before its timeout

**Found by** an independent tester (a model).

**How it showed.** During an outage, `newId()` was `UNAVAILABLE` after 2 s of a timeout of 20 s.

**Cause.** It waited for a fetch of ids that an earlier caller had begun, and failed at that fetch's deadline.

**Fix.** Such a caller begins another fetch, and waits for it until its own timeout.

**Test.** `IdSupplyTest`.
