# A store with a stalled disk kept dead bodies in the ledger's log, and counted as healthy

- **Found by** an independent tester (a model).
- **How it showed.** One store stayed up but made nothing durable. Over 10 minutes after the window, every member's log still held reclaimed and overwritten bodies. The status said healthy.
- **Cause.** `Truncation` kept the log for up to an hour for any copy that sent heartbeats, and for ever for one that had never saved. `Roster.caughtUp` looked only at what a copy
  had applied, so a move could also give up a sound copy for the stalled one.
- **Fix.** The log waits for a third store until that is 7 minutes behind. It is then copied from its peers. A heartbeat carries the log's clock at the durable position, and
  a copy is caught up only while that is at most 20 s old. A copy that is further ahead of its last save saves at once.

| option | why not |
| --- | --- |
| End the wait only if the copy makes no progress | One that is merely slow keeps the bodies as long |
| The leader times how long a durable position stands still | Each new leader would start again |

- **Cost.** A store that is 7 minutes behind is copied whole. Heartbeats have one more number for each copy. With two stalled stores the log is still kept: durability comes first.
- **Tests.** `OutageStoriesTest.aStoreWithAStalledDiskKeepsNoReclaimedBodyInTheLogPastThePromise` and `aStoreThatMakesNothingDurableIsNotHealthy`.
