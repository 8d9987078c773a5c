# A rebuild in a pause asked about many small detaches as one

- **Found by** an independent tester (a model), in an upgrade from 0.2.0.
- **How it showed.** Thirty detaches of 100 objects fell due in a pause, under a limit of 1,000. After the build they were one detach of 3,000 that awaited approval, with no commit or former parent.
- **Cause.** A build starts at the floor, and gives all older garbage to one made-up commit.
- **Fix.** The ledger knows whether every commit has been judged and compared with the present limit. If so, and no question stands, the build recounts its made-up commit as the largest commit that was within the limit.
  So the orphans go, and a limit that is lowered later still asks. Approving the made-up commit would have lost that. A smaller size in the marks would have misled `preview` and the sweeps.
- **A bug that the fix exposed.** A new index declared a lower limit reviewed before it had judged its replay. After a second rebuild, a detach that was past that limit went unasked. One of 1,150 random histories showed it.
  The review now waits for the replay, and `aLimitThatIsLoweredBetweenTwoRebuildsAppliesToWhatTheFirstDidNotReplay` failed before.
- **What it costs.** One more record. The question stands for the moment between the two.
- **Tests.** `LastingQuestionStoriesTest.smallDetachesThatFellDueInAPauseNeedNoApprovalAfterARebuild`, which failed before, and `butTheyWaitForALimitThatIsLowerThanEach`.

## Open

- Those orphans lose their commit and former parent. `BlameStoriesTest.aDetachThatFellDueInAPauseKeepsItsCommitThroughARebuild` is expected to fail.
  During a pause the ledger has what each commit dropped, but the build would need one walk for each commit.
- They still ask while another question stands, since they may be its rest.
- They still ask after an upgrade from 0.2.0, which is the tester's case. That release counted a commit only when it swept it, so nothing has compared these with the limit, and the versions that would show it are pruned.
  Thirty small detaches then look like one emptied folder, and asking is the only safe answer.
