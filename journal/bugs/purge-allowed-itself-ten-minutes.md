# The purge after a plan allowed itself all ten minutes

- **Found by** reading, after purge lags of over 6 minutes on starved stores. None was seen past 10.
- **Cause.** Once a plan had returned a set's space, `Purge.bulkTurn` gave the pacer a deadline ten minutes off. It was then sure of 7.5% of the loop at first, half at
  ten minutes, and all only at eighteen. The status counts the set until this purge ends.
- **Fix.** The deadline is 90 s off, so it is sure of half the loop from the start, and of all before the ten minutes end. Headers among survivors still go at leisure.
- **Cost.** Commits share the loop with more purging just after a burst. That was not measured. A store that is behind the log is still sure of no share.
- **Test.** `PlanTest.headersAfterAPlanAreOverdueLongBeforeThePromiseEnds`.
