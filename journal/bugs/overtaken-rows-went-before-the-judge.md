# Rows of a set that had overtaken the judge went too early

- **Found by** an independent tester (a model), on 0.5.0. An earlier checked record had shown a `reachableBefore` that was one too low, and nobody knew whether Winnow or the checker was wrong. It was Winnow.
- **How it showed.** With the judge behind the window, counts of reachable objects were wrong until the next rebuild. A live object could be left with a support that no longer existed, so that its later deletion was never judged, with no lag to show it. Or the judge called a sound index faulty, and paused reclaiming. No reachable object was reclaimed.
- **Cause.** A draft and a page show one picture, and are deleted in that order. Overtaking takes the newest commits first, so the page goes. The draft's commit then cannot prove that the picture was reachable through the page, and takes it. That is safe, since its other referrer is reclaimed.
  But the set's horizon is the draft's commit, and its rows were removed once the judge had passed that. The judge had yet to come to the page, until whose deletion the picture was reachable.
- **Fix.** A set's rows stay until the judge has passed every commit that was due when the set was executed. Any reclaimed referrer that it relied on was reclaimed for one of those.

| option | why not |
| --- | --- |
| Overtaking relies on no reclaimed referrer | By reading, an ordinary sweep can make the same mistake with a referrer that has overtaken the judge |
| Give the set the highest horizon of the referrers that it relied on | Exact, but each search would have to carry it, and the rows of the reclaimed do not have it |
| The ledger adds the highest horizon so far to each `Execute` | A new field, so no help before finalizing. While overtaking goes on it is nearly the same number |

**Cost.** None while the judge is inside the window. While it is behind, the index keeps the rows of ordinary sets longer too. The stores do not wait.

**What 0.5.0 may have left.** An index that met this has wrong counts, and perhaps a live object with no support. `winnow rebuild` mends both.

**Why the simulator missed it.** Its oracle catches the wrong verdict at once. But no seed had a live folder that is too hard for a brief climb, moved shortly before, with the judge stopped twice. The story needed four attempts to get that far.

**Tests.** `OvertakenRowsStoriesTest` failed before with `WRONG_VERDICT`, and the mutant `rows_outlast_their_referrers` keeps it so.
