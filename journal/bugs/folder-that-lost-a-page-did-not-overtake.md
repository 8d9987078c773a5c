# A folder that had lost a page did not overtake the judge

**Found by** an independent tester (a model), on real processes. It came with [the fix of a worse bug](overtaken-rows-went-before-the-judge.md). 0.5.0 does not have it.

**How it showed.** Behind a large detach, 20 of 20 deleted folders went before the verdict, but none of 20 from which a page had been deleted earlier. Those went once the judge had come to them.

**The cause.** Overtaking left out every object with a reclaimed referrer, and a deleted page still points back to its folder. The witnesses object to such a referrer only if it went for a later commit.

**The fix.** Before it makes a set, the overtaker asks the outside referrers' partitions which of them are reclaimed, and not for a later commit that is still unjudged. Those no longer keep an object out.
The witnesses check that again by themselves, so a wrong answer could only make the set wait.

**What lost.** Those objects first went in a second set, after the others, which was given up if the witnesses refused it. The story and 100 seeds passed.
But a witness makes such a set wait for the judge, and by the code the stretch would wait with it, and hold up other overtaking.

**Cost.** One more round of calls for a stretch whose orphans have outside referrers. A partition with over 4,096 batches of dead rows cannot tell them apart, and vouches for none. A folder whose page was there still waits for the judge.

**Test.** `OvertakenRowsStoriesTest.aFolderThatHasLostAPageOvertakesTheJudgeToo` was expected to fail until this fix. The other story there shows that a picture whose page went for a later commit is still left out.
