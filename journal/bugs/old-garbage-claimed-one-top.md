# After a rebuild, a preview's row claimed one top where it had several

- **Found by** `chaos` with `rebuild-index`, seed 1085785707: 8 of 6,814 observations. One row had `tops: 1` and 13 objects, of which its top reached 4.
- **Cause.** A rebuild puts old garbage with over 128 tops into groups, and the log names only each group's first top. A commit's other tops come from its changes, and old garbage has none.
- **Fix.** A row whose commit is not known has `tops: 0`, and the manual says that it may hold several. Logging every top would make the number exact, but would also put them all into the ledger's question about the set.
- **The check.** That left `chaos` with no bound on such a row. An independent tester (a model) added `PreviewTotalsCheck`: all rows together may not count more orphans than are left.
- **Test.** `DetachStatusStoriesTest.aRowOfOldGarbageDoesNotClaimThatOneTopHoldsItAll`.
