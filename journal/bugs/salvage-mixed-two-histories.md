# Salvage mixed two histories

**Found by.** An independent tester (a model).

**How it showed.** Given stores that were ahead of a restored ledger and one that had followed it, salvage wrote 2 of a commit's 8 writes, and exited 0.

**Cause.** Any copy whose range of TIDs held the snapshot was taken to have it, and nothing that a store saved named its history.

**Fix.** Each copy saves its terms. Salvage sorts the copies by history, takes the only one that has every partition, and otherwise refuses and names the
folders of each.

**Options and costs.** Always taking the newest would choose the restored ledger's, which lacks the commits that the operator came for. Folders that an earlier
release wrote last cannot be told apart.

**Test.** `HistoryStoriesTest.salvageTakesOneHistoryOrSaysWhichFoldersHoldWhich`.
