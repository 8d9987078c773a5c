# A preview since a TID of a lost history claimed to be complete

- **Found by** a model, reading the code, and then shown in the simulator.
- **Cause.** If TIDs were ahead of the clock, a restored ledger gives lower ones than the lost history did. A `since` of that history then hides what was detached after the restore.
- **Fix.** `complete` is false if `since` is past the log's end, or below the TIDs that two histories may have given.
- **Not chosen.** Refusing. `lastMs` leads to such a TID too, and a list that may be short is still of use.
- **Left.** A lost TID that the new history has passed is not recognised until some node of the lost one is heard.
- **Test.** `HistoryStoriesTest.aPreviewSinceATidOfTheLostHistoryDoesNotClaimToBeComplete`.
