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

## The second fix

Those orphans still lost their commit and former parent, and still asked while another question stood, since they might be its rest. An independent tester (a model) showed that with a detach of four objects.
A build therefore takes [their marks from the ledger](../marks-in-the-ledger.md). The recount above is only for what that leaves over.

`BlameStoriesTest.aDetachThatFellDueInAPauseKeepsItsCommitThroughARebuild` failed before. So did `norDoTheyBesideAnotherQuestion` and `norUnderALaterLimitThatOnlyAnEarlierDetachWasPast` in `LastingQuestionStoriesTest`.

## Open

- The ledger has no marks until the upgrade to cluster version 5 is finalized. In a rebuild before that, due detaches lose their commit, and wait beside any question.
  `QuestionsInAnUpgradeStoriesTest.aSmallDetachBesideAQuestionNeedsNoApprovalAfterARebuild` is expected to fail.
- They still ask after an upgrade from 0.2.0, which is the first tester's case. That release counted due commits in a pause too, but only its memory knew how far it had come, and the versions that would show their sizes are pruned.
  Thirty small detaches then look like one emptied folder, and asking is the only safe answer. The same holds for commits that leave their window while there is no index.
  A build that clears all old garbage was tried. The tester's script passed, but an emptied folder of 3,000, which 0.2.0 had not counted, went unapproved under a limit of 1,000.
  The index of 0.2.0 has each object's last drop, so reading it might tell the two apart. That was not built.

**Since 0.4.0.** [Cluster version 4 no longer runs](../dropping-cluster-version-4.md). Orphans from before version 5 still count as one detach at their first rebuild, which the upgrade's steps say. That test is deleted.
