# A set that was linked again stayed in the status

- **Found by** an independent tester (a model).
- **How it showed.** After `relink`, the status went on listing the reachable folder as detached, for up to an eighth of the window. It also [hid new detaches](preview-hid-a-detach-in-a-relinked-set.md) inside it.
- **Cause.** The coordinator slept until its next look, whatever was used meanwhile.
- **Fix.** A set's tops are in the coordinator's own partition, so it watches their rows, and looks at once when all have been used.
- **Left.** A set with several tops, of which only some are linked again, keeps its old size until the next look.
- **Test.** `EarlySweepStoriesTest.aSetThatIsLinkedAgainLeavesTheStatusAtOnce`.
