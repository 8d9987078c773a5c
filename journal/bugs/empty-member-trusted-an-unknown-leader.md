# An empty member trusted a leader that knew no database

**Found by.** A model, reading the journal.

**How it showed.** It was not seen. It needs two databases with one secret, a wrong list of members, and a leader that has not applied its first record.

**Cause.** "No database" counted as a database, so the empty member and the stranger were a majority for it.

**Fix.** A leader vouches only once it has the database of a majority.

**Options and costs.** At a first start, the last member waits for the first record. **Still open:** with no leader, the log of a stranger that knows no
database yet counts in a comparison. Leaving such logs out would strand a cluster that loses power in its first second; the cure is to read the database from
the log, and even that misses a stranger that has elected nobody yet. Counting such a log as a second bad disk was weighed too. It would strand a new cluster whose leader
restarts before its third member is proven, which is likelier than a stranger with the same secret in its first second. Members' names are not checked either, for the reason in [whom-a-request-is-for.md](../whom-a-request-is-for.md).

**Test.** `SurveyTest`. Its `aLogThatNamesNoDatabaseIsNoEvidenceForAnEmptyMember` is expected to fail.
