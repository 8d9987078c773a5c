# Open: commits that outrun the judge take the reclaim lag past a minute

In `SlowedCommitsStoriesTest` the judge can follow about a tenth of the commits. The test wants a lag under a minute, and is expected to fail.
While commits were still slowed for the judge, the lag reached 130 s in its 150 s, since all that was admitted before the limit bound had to be done.

**Tried.** We gave the judge 2 s of patience instead of 8, let one slow move of 100 ms count, and let the limit fall at once, to as little as a hundredth.
The lag still passed a minute. That brake also held back 418 commits in `aSpikeOfCommits`, and 196 in `aBurstOfManyDetaches`.

**Why no brake can do it.** At ten times the judge's rate, a minute of its work is admitted in under 7 s. A burst of deletions that lasts 7 s looks the same until it ends, and must not stall commits.
So commits are [not slowed for the judge at all](commits-slowed-without-overload.md#the-brake-was-removed-from-four-stages). The lag grows for as long as such a load lasts, and the status reports it. Only a faster judge would help.
