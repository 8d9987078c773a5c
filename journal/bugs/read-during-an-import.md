# A read at a time of day showed half an import

- **Found by** an independent tester (a model), who killed an import and read `at` a second ago.
- **Cause.** Imported objects all have the TID at which the import began, and arrive without records. Exports and commits waited for the import's end, but reads did not ask.
- **Fix.** The leader's answer to each read names the last import. While it is open, a read at or after its TID is `UNAVAILABLE`, so clients wait and then see all of it. Afterwards a TID from before it is refused, even with its history.
- **Option.** Refusing every read would have failed `/readyz`, and so taken the status away from whoever watches the import through a load balancer. A read without `at` shows the empty database.
- **Test.** `TransferStoriesTest.noReadShowsAPartOfAnImport`.
