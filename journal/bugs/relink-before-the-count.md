# Partly open: what a partial relink left before the first count went without approval

- **Found by** reading, and then shown in the simulator.
- **How it showed.** Under a limit of 10, one commit detached 15 objects, and 5 were linked again at once. Nobody was asked, and the other 10 went. The manual says that an operator may relink "at any pace".
- **Cause.** The count read the graph as it is. The first comes a tenth into the window, or at its end for a set of under 4,096 objects and during a pause.
- **Fix.** A row remembers its last link. For a commit that has an orphan left and no question, `Reattached` looks at its live candidates and at its orphans' live referents.
  One that was linked later counts, with what hung only from it, if the rows show that the commit detached it (see below). A relinked candidate also makes its own sweep count the commit, before it leaves the queue.
  The question's next count shows only what is left.

| option | verdict |
| --- | --- |
| Count whatever is not known to have been reachable at the commit | By reasoning: each commit to a copy-on-write tree would walk the live tree, and ask |
| Count in the graph as it was at the commit | The stores have pruned that state when the commit is due |
| Count at once | It only shortens the gap, and every cut would be walked before its paste |
| Stop the walk at the limit | Written, and taken out: one commit's walk could use up the allowance of another in the same job |
| **Date one reference in each row** | Built |

- **What it costs.** Nothing was timed. A row that is linked after its creation grows. While the limit can bind, a count reads each live candidate and survivor once more, and follows up to 8 hints for 64 steps from those that have a dated link.
  A commit that cuts a large folder and also orphans something has that folder walked after its paste, and its rows read once more. The orphan waits for the walk, which shows as lag, and for approval if the folder is past the limit.
- **Open.** Before the first count, a part is still missed if it is moved out of the set (which drops the reference that leads to it), gets two new links, is moved again after its paste, or is reached again only through the parent pointers of an inner object.
  So is a part whose former parent is more than 64 steps from the root, and one with a referrer that is new or reclaimed since. Objects below it that were used since are left out.
  A deletion inside the set splits the count in the same way, as an independent tester (a model) showed: each commit gets its part, and both parts may go.
  No more than the limit is ever lost that way for one commit. A whole fix needs a date on every reference, and the dropped references of a whole window.
- **Tests.** In `SweepQuestionStoriesTest`: `aRelinkBeforeTheFirstCountLetsNothingGo` and `norDoesOne…`, which failed before; `aCutAndPasteWithinTheLimitIsNotAskedAbout` and `whatWasNeverDetached…` against asking too much;
  and `norDoesAMoveOutOfTheDetachedSet` and `aDeletionInsideADetachedFolderDoesNotSplitTheCount`, which are expected to fail. A relinked top and a relinked inner folder were also shown on real processes, before and after.

## The first fix asked about small deletes

- **Found by** an independent tester (a model), in plain use, before any release.
- **How it showed.** A one-document delete waited for approval for ever if its folder was cut and pasted seconds later. So did a delete of nine users of a shared library that then got another.
  Reading found two more of the kind: a delete between a folder's cut and its paste, and whatever was created in, or moved into, a relinked folder.
- **Cause.** An object counted if it had a later link and eight hints did not lead to the root. That is only a lack of evidence, and did not say which commit had detached it.
- **Fix.** The hints only say where to look. The commit must have dropped the object, or an orphan that leads to it, from a parent that was surely reachable (`PastPaths`).
  And a climb over all referrers must run out in the graph just after the commit (`Reachability.justAfter`), where doubt means reachable. Below it, only rows that were not used since count, as others may be new.
  `OrphanBound` stays a bound: it follows no reference that this graph lacks.
- **Options.** Skipping dead referrers and comparing the object's own drop, as the tester proposed, are the cheap first test. By reasoning, they alone leave the two further cases. Taking the count out again would bring back the loss above.
- **Tests.** `aFoldersCutAndPasteDoesNotCount…`, `aSharedObjectDoesNotCount…` and `whatComesIntoARelinkedFolder…`: all seven cases failed before.
  On real processes, the tester's 400 random histories left no question (7 before). In 800 harsher ones with relinks, 249 commits had relinked objects counted, and none more than it had orphaned.
- **Still asked.** In 8 of those 800, a commit within the limit was asked about, with nothing relinked in its count. The build from before the first fix did so in 11, which differ from run to run.
  Each had other deletes in the same window. The likely cause is the rule that an orphan in doubt counts for both commits; that was not confirmed.

## Since the judge

See [the judge](../judge.md). A commit is now counted as of its own TID. Both stories that were expected to fail pass.
