# An undo that was refused was made afterwards

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** An undo waited for a lock while its commit's window ended. Its repeat was `SNAPSHOT_TOO_OLD`. When the lock ended, the first attempt committed.
- **Cause.** Before a refusal the gateway only asked whether an attempt had committed so far.
- **Fix.** Every refusal of an undo or a relink first aborts its request id, which either bars all attempts or gives the TID of one that has committed.
- **Options.** The refusal that commits log binds one content, and the attempts at a rescue can differ in content.
- **Cost.** A refusal takes a record in the log. A refused ticket is spent, so the clients take a new one or give up, where they repeated the same one until their timeout.
- **Test.** `WayBackStoriesTest.anUndoThatWasRefusedIsNotMadeAfterwards`. The oracle had matched an undo's commit by its content. `RescueOutcomes` matches it by request id, and knows which calls were refused.
