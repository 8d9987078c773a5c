# The check of a whole undo outlasted the command

- **Found by** an independent tester (a model), on real processes, on a crowded machine.
- **How it showed.** A commit adds a reference to the end of a chain of 40,000. `winnow undo` got no answer in 15 s and failed, leaving the outcome open. The undo was made later, so a second run was refused because the objects "have been written again".
- **Cause.** `PathsAfterUndo` made a round trip for each step to the root, one after another, and `CutOffCheck` had no deadline.
- **Fix.** The steps of the collector's path are looked up 64 at a time, and [that path reaches further](explain-depended-on-luck.md). A check that has taken 10 s and over 256 steps ends in a final `CONFLICT`, which names `--may-detach`.

| option | verdict |
| --- | --- |
| A deadline alone | It refuses large undos that are safe, and sends the operator to the unchecked form |
| A deadline for short searches too | One slow collector would turn "try again" into a final refusal |
| Leave out the search while nothing has been committed since | It helps only an idle database |

- **Tests.** In `LaterWorkStoriesTest`, `theCheckOfALongChainEndsBeforeTheCommandGivesUp` and `aCheckThatCannotEndByThenRefusesForGood`.
