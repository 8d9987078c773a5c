# A test stopped the leader before every member was proven

- **Found by** the ordinary tests, in one run of four.
- **How it showed.** `ReplicationTest.whatSurvivesALeaderIsAPrefixOfItsAppends` waited in vain for a new leader.
- **Cause, by reading; the run kept no log.** A member that misses the first comparison is proven through the leader, which it [now trusts](empty-member-trusted-an-unknown-leader.md) only once a majority knows its database.
  The test's members learn that with their first entry, and it stopped the leader just after the second. One dead member and one unproven elect nobody.
- **Fix.** The test begins with all three proven, and asks as much of the entries that follow. The product is unchanged: a new ledger founds its database with its first batch.
- **Test.** The same one.
