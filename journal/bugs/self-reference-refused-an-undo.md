# A dropped reference to itself refused an undo

- **Found by** an independent tester (a model), in a recorded run. One commit deleted a folder, dropped a page's reference to itself, and linked the page from a list. Once the list had dropped the page again, the undo of links was refused.
- **Cause.** A drop and a new link in one commit count as a move, and putting a moved object back would take back its later deletion. But a reference to itself keeps nothing, so putting it back takes back nothing.
- **Fix.** `LinksUndo` never finds such a reference in the way of a move. Leaving it out of the ledger's moves was the other option, but members of two releases would then derive different states from one log.
- **Test.** `WayBackStoriesTest`.
