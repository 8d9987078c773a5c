# The lag of a store's undated files began again with each leader

- **Found by** reading, when [the figure](kept-versions-hid-late-erasure.md) was added.
- **How it showed.** A store had been unable to open its files for 110 s. Ten seconds after an election, `other_erasure_lag_ms` said 10 s. With an election every few minutes, its alert would never fire.
- **Cause.** Only the leader's memory had the time at which it first found such a store.
- **Fix.** The leader logs that time with the other lags, from cluster version 7 on. The next one counts from there for the stores that it finds undated in its first three seconds.
- **Option.** The logged erasure lag would need no new field. But it includes versions that a question keeps for days, so each election would page.
- **Test.** `HiddenErasureStoriesTest.aStoreThatCannotDateItsFilesCountsOnUnderTheNextLeader` failed before. Our first test passed without the fix: a stalled store also holds the ledger's log, whose lag hid the gap.
