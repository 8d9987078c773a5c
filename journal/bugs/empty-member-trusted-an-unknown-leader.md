# An empty member trusted a leader, or a log, that named no database

**Found by.** A model, reading the journal.

**How it showed.** It was not seen. It needs two databases with one secret, a wrong list of members, and a stranger that has not applied its first record.

**Cause.** "No database" counted as a database, so the empty member and the stranger were a majority for it. With no leader, the stranger's log counted as a whole one in a comparison.

**Fix.** A leader vouches only once it has the database of a majority. A member that knows no database says which one its log's first entry would found.
Once any member knows its database, a log that does not show the same counts as an empty one.

| option | why not |
| --- | --- |
| Leave out, or count as a bad disk, every member that knows no database | It strands a cluster that loses power in its first second, when members have the first entry and have saved nothing |
| Take the first entry's database as the member's own | Before anything commits, two members may hold different first entries |
| Check members' names | See [whom-a-request-is-for.md](../whom-a-request-is-for.md) |

**Costs.** At a first start, the last member waits for the first record. If the whole ledger stops while one member has never had that record and another is empty or not yet proven, it takes a forced recovery.

**Tests.** `SurveyTest`. `WrongListTest.aMemberThatHasSavedNothingShowsItsDatabaseByItsLog` shows that the power cut is survived.
