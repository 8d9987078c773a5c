# A test stopped the leader before every member was proven

- **Found by** the ordinary tests, in one run of four.
- **How it showed.** `ReplicationTest.whatSurvivesALeaderIsAPrefixOfItsAppends` waited in vain for a new leader.
- **Cause, by reading; the run kept no log.** A member that misses the first comparison is proven through the leader, which it [now trusts](empty-member-trusted-an-unknown-leader.md) only once a majority knows its database.
  The test's members learn that with their first entry, and it stopped the leader just after the second. One dead member and one unproven elect nobody.
- **Fix.** The test begins with all three proven, and asks as much of the entries that follow. The product is unchanged: a new ledger founds its database with its first batch.
- **Confirmed since.** The old test failed in 1 of 8 runs on one starved core, with each admission printed: two members were proven by comparison, and the third was never admitted.
  Whether it waited for the database or for a fresh entry behind 75 MB of appends was not seen. Either way it is the manual's case of one dead member and one that has restarted, and the status is not healthy meanwhile.
- **Not tried.** A member that has compared could pass its admission on to those that it fenced. That would close this moment after every start of the whole ledger.
- **Test.** The same one.
