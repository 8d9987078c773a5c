# The audit of a new index gathered every id on one collector

- **Found by** a profile, in which an index copy added each of its rows to a set.
- **How it would have shown.** From about 600 million objects on machines of 4 GiB, a build never ends. Its log says that the audit's ids do not fit on a collector.
- **Cause.** A copy lists the rows that were used after the last judged commit. A new index has judged none, so it listed all. Only the ordinary audit uses that list.
- **Fix.** The audit of a new index neither asks for it nor keeps it.
- **Tests.** `AuditMemoryStoriesTest.theAuditorOfANewIndexHoldsNoLivingObjectsId`.
