# A restored ledger gives ids again (open)

- **Found by** a model, by reading the code.
- **How it shows.** The ledger's folders are restored from an older copy. It then gives out ids that the lost history gave out, and that a client may still hold.
- **Cause.** The next id is part of the restored state. Only a forced recovery jumps past the lost ids.
- **Not yet tried.** Making the same jump when the leader hears of a lost history. Ids given before it hears would still repeat.
- **Test.** `HistoryStoriesTest.idsThatTheLostHistoryGaveOutAreNotGivenAgain`, expected to fail.
