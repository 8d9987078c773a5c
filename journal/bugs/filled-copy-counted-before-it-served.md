# A copy counted as healthy a moment before it served

- **Found by** `TransferStoriesTest.originalVersionsOutlastWritesRestartsAndNewCopies`, after unrelated changes had shifted its timing.
- **How it showed.** The status said `healthy`, and a store that had just been filled answered a read with "no handler".
- **Cause.** A copy reported that it served as soon as it was whole. It begins to serve with the next pull of the log, up to a tick later.
- **Fix.** It reports so only once it does.
- **Test.** The same story, unchanged.
