# An undo of links took back a later delete and a later move

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A commit emptied a folder. Two documents were linked again, and then one was deleted and the other moved. `undo --links-only` put both back.
- **Cause.** It added whatever the list lacked, and noticed only drops after its ticket.
- **Fix.** `LinksUndo` asks the ledger which of the references were dropped again from the same parent, and refuses. With `--skip-conflicts` it leaves them out.
- **Options.** The stores' later versions would tell too, but a pause or a question does not keep them. The index needs a collector. See also [the design](../undo-and-later-work.md).
- **Test.** `LaterWorkStoriesTest.anUndoOfLinksTakesBackNoLaterDeleteOrMove`, also after the history would have expired. The oracle checks it in every seed.
