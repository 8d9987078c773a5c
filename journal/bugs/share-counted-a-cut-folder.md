# A limit that is a share counted a folder that was cut

- **Found by** an independent tester (a model), in a record of requests.
- **How it showed.** An archive of 10,000 objects was cut, a site of 2,000 was deleted, and the archive was pasted. The site was 80% of what was reachable, and went unasked under a limit of 25%.
- **Cause.** The judge pins a folder whose paste it can see, and never counts it. Each commit in between took it for reachable. The oracle did the same.
- **Fix.** `Moves` refuses a new pin across a commit that could pass the limit, or that orphans 1,000 objects or more. The batch is then judged again with no pins.
  An earlier verdict's pin cannot be taken back, so such a commit under it gets 0 for the reachable objects. That means "not known", and the limit takes it for the worst.

| option | built | result |
| --- | --- | --- |
| No pin across any commit that orphans something | no | Exact. But under load that is nearly every move, and each would be walked twice |
| Count the pinned folder when a commit needs it | no | A third kind of large walk, as slow as the one that the pin saves |
| "Not known" for every commit under a pin | no | A share that is set later would ask about each small deletion that fell inside a move |

- **What it costs.** Under a share, a folder that is cut and pasted in two commits is walked twice, unless it is large and nothing is orphaned in between. Under any limit, the same holds around a detach of 1,000 objects.
  A batch with a pin makes one more call to the ledger. None of this was timed.
- **Tests.** In `LastingQuestionStoriesTest`: `aShareDoesNotCountAFolderThatIsCut` and `norDoesAShareThatIsSetAfterALargeDetach`, which both failed before. The oracle compares each share with the true number.

## A share that is set afterwards

A commit of under 1,000 orphans inside a move kept the larger number, so a later share let it go.
It gets a lower bound instead. `LeastReachable` walks down from the root over references that the verdict's commits left alone, until it has counted 100 objects for each orphan or has made 12 rounds.

- **A wrong first try.** It took a reference for old if the child's row showed no change. A new object's row shows none, and the judge's oracle caught a bound of 14 where 2 were reachable.
- **What it costs.** A verdict with a detach inside a move reads up to about 3,000 more rows, which was not timed. In a deep and narrow graph the bound is low, so a later share may ask about such a detach without need.
- **Tests.** `norDoesOneThatIsSetAfterASmallDetach`, which failed before, and `butItDoesNotAskAboutADetachThatWasWithinIt`. The oracle refuses any number above the true one.

## "Not known" was shown as everything

An independent tester (a model) saw `largest_detach_ratio` at 1.0 for a detach of a tenth, whose `reachableBefore` was 0. The metric takes the present number of reachable objects in that case.
Refusing every pin across a large commit would give the exact number. That was built and dropped, since `JudgeStoriesTest.aPinHoldsThroughALargeCommit` asks that such a folder not be walked twice.
During a rebuild that number is 0 too, so the ratio was 1.0 again. It is then NaN, unless another detach's share is known. `ClusterMetricsTest` failed before. The status no longer calls such a detach "past the limit of 0".

## Since then

Moves [no longer get pins](cut-folder-freed-waiting-orphans.md#the-fix-a-cut-is-a-detach), so this cannot arise, and the judge's part of the fix is gone.
