# A busy folder refused every relink

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A folder of 100,000 with 150 edits a second refused `relink` and `undo --links-only` three times of three.
- **Cause.** Both read the list and wrote it back whole, and an edit always came in between.
- **Fix.** A relink is an edit. An undo of links tries 20 times to [restore the order](undo-of-links-gave-up-the-order.md), and then appends with an edit.
- **`restore-subtree`.** Its relink names a version, to see that the parent has no other copy. If edits overtake that, it makes a plain relink, since [its turn](subtree-missed-a-moved-copy.md#two-runs-at-once) keeps other runs out. `SubtreeRestoreTest.aSubtreeIsLinkedUnderAWideParentThatIsEditedAllTheTime` shows it.
- **Left.** A parent that is written whole all the time also overtakes an edit, which is then `UNAVAILABLE`.
- **Test.** `WayBackStoriesTest.aFolderThatIsEditedAllTheTimeTakesItsDocumentBack`.
- **Open.** A bare `relink` with `onlyCopyOf` is still a conflict under such a folder. Its check is that no reference has a certain mark, and an edit can only be conditional on ids that it names. Dropping the check would let two copies in.
  `WayBackStoriesTest.aRelinkThatChecksItsParentIsTakenByABusyFolder` is expected to fail.
