# Rows of a set that had overtaken the judge went too early

- **Found by** an independent tester (a model), on 0.5.0. An earlier checked record had shown a `reachableBefore` that was one too low, and nobody knew whether Winnow or the checker was wrong. It was Winnow.
- **How it showed.** With the judge behind the window, counts of reachable objects were wrong until the next rebuild. A live object could be left with a support that no longer existed, so that its later deletion was never judged, with no lag to show it. Or the judge called a sound index faulty, and paused reclaiming. No reachable object was reclaimed.
- **Cause.** A draft and a page show one picture, and are deleted in that order. Overtaking takes the newest commits first, so the page goes. The draft's commit then cannot prove that the picture was reachable through the page, and takes it. That is safe, since its other referrer is reclaimed.
  But the set's horizon is the draft's commit, and its rows were removed once the judge had passed that. The judge had yet to come to the page, until whose deletion the picture was reachable.
- **Fix.** A witness does not take a reclaimed referrer for gone if it went for a later commit that is still unjudged. It gives no evidence until the judge has come to that commit, so the set waits.
  Every set passes the witnesses, so this also covers an ordinary sweep that relies on a referrer which has overtaken the judge. Overtaking leaves such objects out by itself, since one of them would hold up its whole set.

| option | built | result |
| --- | --- | --- |
| Every set's rows stay until the judge has passed all that was due at its execution | yes | One line, and the script passed. But ordinary sets then wait for a late judge too, and they count toward the reclaim lag with their old dates. `ReclaimLagStoriesTest` showed 19.9 s for a true 18.5 s, and growing |
| Only overtaking relies on no reclaimed referrer | no | By reading, an ordinary sweep can make the same mistake |
| Give the set the highest horizon of the referrers that it relied on | no | A set's horizon is logged before its search has ended |
| The witness goes by one number for each partition, its highest unjudged horizon | yes | It refused sound referrers too, and the same story then showed a lag of 56 s for a true 24 s. It now reads the batches that are ahead of the judge, and only if there are any |

**A slip.** The witness first named such a referrer as an outsider, and we believed that this would only spare what it reaches. But an outsider is an alarm, which pauses reclaiming. No story had an ordinary sweep meet one. Seed 114784 did, which also shows that the case is real.

**Cost.** None while the judge is inside the window. While it is behind, an object that two deleted parents shared waits for it.

**What 0.5.0 may have left.** An index that met this has wrong counts, and perhaps a live object with no support. `winnow rebuild` mends both.

**Why the simulator missed it.** Its oracle catches the wrong verdict at once. But no seed had a live folder that is too hard for a brief climb, moved shortly before, with the judge stopped twice. The story needed four attempts to get that far.

**Tests.** `OvertakenRowsStoriesTest` failed before with `WRONG_VERDICT`, and the mutant `rows_outlast_their_referrers` keeps it so. `WitnessTest.ifThatSweepHasOvertakenTheJudgeTheEvidenceWaitsForIt` has the witness alone.
The test beside it had forged a horizon that was no commit, and so was never judged. It now uses the detach, as a real sweep would.
