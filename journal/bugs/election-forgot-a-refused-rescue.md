# After an election, the window ran on although an undo had found no room

- **Found by** an independent tester (a model), who read it in the code. A story confirmed it.
- **How it showed.** A large undo was refused on a nearly full disk, which stops the window for ten minutes. The ledger's members restarted, and the orphans were reclaimed.
- **Cause.** Only the leader's memory had the refused size.
- **Fix.** The leader logs it as `RescueRefused`, at most once for each heartbeat's interval unless the size grows.
- **What it costs.** A new record and a field in the ledger's state, so it needs cluster version 5.
- **Test.** `WayBackStoriesTest.andUnderTheNextLeaderToo`, which failed without the fix.

## Before an upgrade is finalized

At cluster version 4 an election still forgot the refusal. The leader now logs it there as a refused order whose content is the size. 0.3.0 can read that record, and the ledger keeps orders for the same ten minutes.

| option | built | result |
| --- | --- | --- |
| A new leader assumes that the largest rescue was refused | no | Each election would stop reclaiming on a nearly full disk, when it is needed most |
| A hold | no | Something would have to release it when there is room, and operators would see a hold that nobody made |

A leader that runs 0.3.0 stops no window for it. The ledger keeps only 2,048 orders, so that many later ones make the next leader forget it early.

**Tests.** `RefusedRescueInAnUpgradeStoriesTest`, of which two of three cases failed without the fix. The third checks that the wait ends. It has not run on real processes.
