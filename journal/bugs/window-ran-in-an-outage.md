# The window ran out while no gateway could reach a store

**Found by.** An independent tester (a model).

**How it showed.** The stores' ports were blocked for longer than the window. Every re-link failed, the status said `healthy`, and the detached objects were reclaimed.

**Cause.** The leader judged by heartbeats whether a re-link could commit. They show that gateways and stores reach the ledger or a relay, and not that
gateways reach the stores or the leader.

**Fix.** Each gateway asks the leader, and a store of each partition, every second, by the routes that a commit takes. The clock runs only while
some gateway got every answer. A gateway that has just started counts as cut off. A status whose clock stands still is not healthy.

**Options and costs.** Watching real requests would miss an idle gateway. Probing each store once would miss a partition whose reachable copy does not serve.
The cost is one small call a second for each gateway and partition. An outage is [noticed only after about 3 s](window-ends-in-an-unnoticed-outage.md).

**Test.** `OutageStoriesTest.theWindowStandsStillWhileNoGatewayReaches`, for the stores and for the ledger behind a relay.
