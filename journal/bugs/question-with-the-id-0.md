# The status asked about sweep 0, whose objects were already reclaimed

- **Found by** an independent tester (a model), once, and then shown in the simulator.
- **Cause.** Two partitions searched one set. The faster asked, got its approval and reclaimed it. The slower had read the terms before the question, and found no row that named a commit.
  Its set was past the limit, so it asked under the last use of no object, which is 0.
- **Fix.** `Causes.main` names no commit for objects of which any has gone. The sweep is tried again, with a new search and new terms.
- **A wrong guess.** A sweep that begins after the approval does not do this: its terms have the question, and so the commit.
- **Test.** `StandingQuestionStoriesTest.aSweepAsksNothingAboutWhatAnotherHasReclaimed`, which failed before.
