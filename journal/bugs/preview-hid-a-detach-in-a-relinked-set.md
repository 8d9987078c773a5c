# A set that was linked again hid new detaches inside it

- **Found by** reading the code, and shown by an independent tester (a model).
- **How it showed.** After a large detach was undone, a document that was then dropped from it was in no preview until the sweep next looked at its set.
- **Cause.** The set stayed closed, and so its members stayed out of the walk.
- **Fix.** As above: sets hide nothing. See [the design](../preview-that-hides-nothing.md).
- **Test.** `PreviewStoriesTest.aSetThatWasLinkedAgainIsNotListedAndHidesNoNewDetach`.
