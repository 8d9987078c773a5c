# `preview` hid a large set whose drop was not known

- **Found by** an independent tester (a model).
- **How it showed.** A folder that was detached under 0.1.0, or a large tree that was never linked, vanished from the list once its set was closed.
- **Cause.** The gateway listed a set only if `explain` named the commit that dropped its top. Rows of 0.1.0 have no last drop.
- **Fix.** A set that cannot be shown from its count is walked. See [the design](../preview-that-hides-nothing.md).
- **Test.** `PreviewStoriesTest.aLargeTreeThatWasNeverLinkedStaysListed`.
