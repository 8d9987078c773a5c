# A folder that has lost a page does not overtake the judge (open)

**Found by** an independent tester (a model), on real processes. It came with [the fix of a worse bug](overtaken-rows-went-before-the-judge.md). 0.5.0 does not have it.

**How it showed.** Behind a large detach, 20 of 20 deleted folders went before the verdict, but none of 20 from which a page had been deleted earlier. Those go once the judge has come to them.

**The cause.** Overtaking leaves out every object with a reclaimed referrer, and a deleted page still points back to its folder. The witnesses object to such a referrer only if it went for a later commit.

**What was tried.** Those objects went in a second set, after the others, which was given up if the witnesses refused it. The story and 100 seeds passed.
But a witness now makes such a set wait for the judge instead. By the code the stretch would wait with it, and so would hold up other overtaking. It was therefore left out.

**Still to try.** Before it makes the set, the overtaker could ask the referrers' partitions which of them went for a later commit, as `Witness.overtakers` does.

**Test.** `OvertakenRowsStoriesTest.aFolderThatHasLostAPageOvertakesTheJudgeToo` is expected to fail.
