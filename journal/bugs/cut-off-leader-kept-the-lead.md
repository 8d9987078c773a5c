# A leader that only its fellow members reached kept the lead

**Found by** an independent tester (a model).

**How it showed.** With the leader's own port cut and its Raft port open, every commit failed for as long as the fault lasted.

**Cause.** Only Raft's heartbeats and a slow disk ever ended a term.

**Fix.** `CutOffWatch` hands over once every gateway has been down for 8 s. Asking the other members whether they hear a gateway was
not chosen: the same fault may cut that question off.

**Cost.** While all gateways are really down there are needless elections, ever more seldom.

**Tests.** `CommitPathStoriesTest.aLeaderThatNoGatewayReachesGivesUpTheLead` and `withEveryGatewayDownElectionsGrowRare`.
