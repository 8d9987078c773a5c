# A gateway's name kept a dead store listed as up

**Found by.** An independent tester (a model).

**How it showed.** A gateway was started under a lost store's name. The store was listed as up and never replaced, and the gateway never joined.

**Cause.** The leader filed heartbeats by name alone.

**Fix.** It ignores a heartbeat whose name the topology gives to another role, and the node logs that. The node joins once the other has been replaced and forgotten.

**Options and costs.** The node could exit instead. But the conflict ends by itself, and a stale topology would then stop a sound node.

**Test.** `PlacementEndsTest.aDeadStoreIsReplacedThoughAGatewayHasTakenItsName`.
