# A busy folder refused every relink

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A folder of 100,000 with 150 edits a second refused `relink` and `undo --links-only` three times of three.
- **Cause.** Both read the list and wrote it back whole, and an edit always came in between.
- **Fix.** A relink is an edit. An undo of links tries 20 times to [restore the order](undo-of-links-gave-up-the-order.md), and then appends with an edit.
- **Left.** The relink of `restore-subtree` must see that the parent has no other copy, so it still names a version (`aRelinkThatMustCheckABusyFolderIsTakenToo` is expected to fail). A parent that is written whole all the time also overtakes an edit, which is then `UNAVAILABLE`.
- **Test.** `WayBackStoriesTest.aFolderThatIsEditedAllTheTimeTakesItsDocumentBack`.
