# A dated transaction in parts was forgotten after seconds

- **Found by** the random simulation, in 2 of 2,000 seeds.
- **How it showed.** Staged parts lapsed after an election. The `prepare` was then `forgotten`, and not `EXPIRED`.
- **Cause.** The new leader does not know the parts' date, so it logs the lapse as an abort in doubt. Only some of the ledger's answers used a request's date to end that doubt, and none at cluster version 4.
- **Fix.** Whenever the ledger is in doubt about a dated request, the gateway asks once more with the date (`LateCopyCheck.withDate`). That replaces the ledger's special case.
- **Options.** A date in the `Staged` record would not work before an upgrade is finalized.
- **Tests.** `datedPartsThatLapseAfterAnElectionAreCertainlyAborted`, at both cluster versions. Both failed without the fix.
- **Cost.** One more trip to the leader before each `forgotten`.
