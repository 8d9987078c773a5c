# The manual advised emptying the only copies of the database

**Found by.** An independent tester (a model).

**How it showed.** After a restore of the ledger, the manual and each store's log said to empty the stores that were ahead, to get the older state. All were
ahead, so nothing was left.

**Cause.** Any store that ran after the copy was made is ahead. The advice assumed that some other store was not, and nothing checked that.

**Fix.** The status lists the partitions that no other store can serve, and says to keep the folders. The log line says the same. The manual and the other
messages now say to move a folder aside, and when it may be deleted.

**Options and costs.** Taking a store back through its old versions would work only inside the window, and not past a purge. So with every store ahead, the
older state needs a backup.

**Test.** `HistoryStoriesTest.theStatusSaysWhetherOnlyTheStoresThatAreAheadHoldAPartition`.
