# An undo threw away what later commits had put below a created object

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A commit created N, and a later one put 50 objects below it. The page said that one object would go to the trash, and 51 went. In ZODB, the undo of an insert that split a bucket lost ten later documents.
- **Cause.** Objects that the commit created were left out of the check for later writes. The page had a plan of its own, with the same gap.
- **Fix.** `CutOffCheck` treats a created object that was written since like any other that would be detached. The page shows the answer of `plan-undo`.
- **Options.** Refusing whenever a created object was written since is simpler. But it refuses for good, even once the operator has linked that object elsewhere, and past the window the ledger no longer knows what a commit created. See also [the design](../undo-and-later-work.md).
- **Test.** `LaterWorkStoriesTest.whatWasPutBelowACreatedObjectIsInTheWay` and `soIsAWriteOfWhatItWouldDetach`.
