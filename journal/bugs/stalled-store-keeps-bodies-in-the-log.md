# A store with a stalled disk keeps dead bodies in the ledger's log (open)

- **Found by** an independent tester (a model).
- **How it shows.** One store stays up but makes nothing durable. Over 10 minutes after the window, every member's log still holds reclaimed and overwritten bodies. The status names the wait, but says healthy.
- **Cause.** `Truncation` keeps the log for up to an hour for any copy that sends heartbeats, whether or not its durable position moves.
- **Not yet tried.** Ending that wait before the promise ends, or once the copy makes no progress. The store would then be copied from its peers.
- **Test.** `OutageStoriesTest.aStoreWithAStalledDiskKeepsNoReclaimedBodyInTheLogPastThePromise`, expected to fail.
