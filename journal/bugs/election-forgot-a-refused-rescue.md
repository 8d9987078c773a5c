# After an election, the window ran on although an undo had found no room

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A large undo was refused on a nearly full disk, which stops the window for ten minutes. The ledger's members restarted, and the orphans were reclaimed.
- **Cause.** Only the leader's memory had the refused size.
- **Fix.** The leader logs it as `RescueRefused`, at most once for each heartbeat's interval unless the size grows.
- **What it costs.** A new record and a field in the ledger's state, so it needs cluster version 5. Until an upgrade is finalized, an election still forgets the refusal.
- **Test.** `WayBackStoriesTest.andUnderTheNextLeaderToo`, which failed without the fix.
