# Orphans left their question by passing through a folder that was cut

- **Found by** an independent tester (a model), on real processes. Release 0.3.0 has it too.
- **How it showed.** A detach of 41 objects awaited approval. A folder was cut, the documents were moved into it and deleted there, five at a time, and the folder was pasted. If the judge saw all that at once, 40 went unapproved.
- **Cause.** The judge pinned the folder, so it counted as reachable. The links revived the orphans, and each delete was a small detach. The oracle excused exactly this.
- **First fix.** While a question is unapproved, `Moves` rejects a pin whose verdict revives anything, or that outlasts its verdict. It also rejects one that follows a commit past the limit in the same verdict.
  Pinning nothing while a question stands was rejected, since every large move would then be walked twice.
- **What it costs.** During a question, a move that shares its batch with a relink is judged as a detach and a relink.
- **Test.** `RebuiltQuestionStories.whatPassesThroughAFolderThatIsCutGoesOnWaiting`, which failed before. `Protections` has lost its excuse.

## Three more cases

A second independent tester (a model) then showed three more cases on real processes. In each, 40 objects went unapproved under a limit of 10.

| case | fault needed | cause, by reading |
| --- | --- | --- |
| The cut itself is past the limit. Documents are dropped from the folder five at a time, and it is linked again | None, for a folder of 60,000 | The pin makes the cut orphan nothing. `Moves.distorts` looks at each commit inside, and not at their sum |
| The first history, with the limit set after the paste | The same | `mayReviveWhatWaits` knows only the limit of that moment |
| A large detach is first asked about inside the move | A frozen collector | The batch ends before that detach, with a pin that cannot be taken back |

The tester suggests rejecting every pin under which something is revived, whatever the limit is. That would not cover the first case.
The oracle followed the judge's pins, so it could not see the first two.

A live subtree that is moved into the cut folder, and deleted there in pieces, counts as those small deletes. It would without the cut too.

## A fix that was taken back

In `2d633874` a pin stands only if its own verdict reaches the paste, and nothing is orphaned in between. All three cases then passed, in stories and on real processes. Under load a cut folder would be walked twice, which was not timed.
That commit removed four mutants. The whole suite then failed on two more that survived, `pin_ends_later` and `tops_by_their_rows`, and on nothing else.
The fix was reverted, since no time was left to give those checks new stories. A judge of 0.3.0 can still leave such pins during an upgrade, so they are needed.

## The fix: a cut is a detach

Four fixes had each taught `Moves` one more case in which a pin must be refused. All had one cause: a pin said something false, that the root reached the folder. So moves get no pins now.
`Moves`, `LeastReachable`, the second judging of a batch and the search for a paste during a walk are gone, about 400 lines. The pins that `Lookahead` proves stay, since they say only what is true.

| option | result |
| --- | --- |
| Refuse more pins (`2d633874`) | Right, but it kept all the machinery for moves during which nothing is orphaned anywhere. Under load there are hardly any |
| Judge only a batch's net effect | In a model it lost the orphans of all three cases |
| No pins of moves | Chosen |

- **What it costs.** A folder that is cut and pasted at once took under 5 rows, and now takes about 3 for each of its objects, as a later paste always did (`EarlySweepStoriesTest`). A paste no longer ends the walk of its cut.
  So does a tree that one commit creates and the next links: 62,281 rows for 20,000 objects, where it took under 10 (`ShapeCostTest`, whose bound rose with it). Uploads that link their parts last pay that.
  A cut that is past the limit is asked about until the next review finds it pasted, which takes about a second.
- **Pins that 0.4.0 left standing.** Honouring one until its paste would have kept the bug for that move, and `aMoveThatTheLastReleaseLeftPinnedHidesNothingMore` then loses 20 objects. A rebuild would be exact, but takes hours.
  So the judge first logs that such a pin ends at the next TID, which is charged with the folder. That errs upward. If that TID is no commit, what is left in its row can be relinked, but not undone.
  The ledger still notes which verdicts of 0.4.0 lay inside a move, and a rebuild still keeps their questions. No story makes such a question any more.
- **The oracle** now finds every commit's orphans with no pin, and fails any pin that is not true. The sweep limit's rule takes sizes from its own graph.
- **Tests.** `CutAndPasteStoriesTest` has the three cases, which each failed before, and a fourth that only the net effect would lose: one commit cuts two folders, and one is pasted.
  My first story of the first case passed on the old code. It dropped every child, and an empty folder was never pinned.
