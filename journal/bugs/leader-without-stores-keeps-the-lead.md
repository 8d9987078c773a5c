# A leader that gateways reached, but no store did, kept the lead

- **Found by** a model, by reading the code.
- **How it showed.** In the simulator it counted every store as down for as long as the fault lasted. The window's clock stood still, and the log kept its bodies.
- **Cause.** `CutOffWatch` looked only at the gateways. See [the fix for those](cut-off-leader-kept-the-lead.md).
- **Fix.** It also hands over when all stores of some partition count as down while a gateway reaches a store of every partition.
- **Not chosen.** Handing over whenever the stores are down would cost needless elections while they really are.
- **Cost.** If the stores reach no member at all, there are elections in vain, ever more seldom.
- **Tests.** `CommitPathStoriesTest.aLeaderThatNoStoreReachesGivesUpTheLead` and `storesThatAreReallyDownCauseNoElection`.
