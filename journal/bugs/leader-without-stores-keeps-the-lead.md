# A leader that gateways reach, but no store does, keeps the lead (open)

- **Found by** a model, by reading the code.
- **How it shows.** In the simulator it counts every store as down for as long as the fault lasts. A commit is still made, but the window's clock stands still, and the log keeps its bodies. The status says both.
- **Cause.** `CutOffWatch` looks only at the gateways. See [the fix for those](cut-off-leader-kept-the-lead.md).
- **Not yet tried.** Handing over also when every store is down. It would cost needless elections while they really are.
- **Test.** `CommitPathStoriesTest.aLeaderThatNoStoreReachesGivesUpTheLead`, expected to fail.
