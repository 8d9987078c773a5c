# A sparse burst gave back only half of its space

- **Found by** [the run with two billion objects](../two-billion-objects.md#why-the-space-did-not-come-back). A review by a model then showed it on one machine.
- **How it showed.** If one small object in 40 died, 54 to 57% of their space was back after ten minutes, and the index grew.
- **Cause.** If under an eighth of a block of the index died, its dead rows were only marked, and stayed. Neither role compacted for fewer than one row in 20 while anything else was dying. And a plan that was late left the set's gaps in the files.
- **Fix.** [One rule for both roles' tables](../one-rule-for-compacting.md), which has the options and the figures. On one machine 110 to 122% is now back within 40 s. It has not run with two billion objects.
- **Cost.** Up to 4 KB more are written for each dead copy.
- **Tests.** `SpaceStoriesTest.theIndexShrinksThoughOnlyOneObjectInFortyDies`, `IndexPurgeStoriesTest.theIndexLosesTheRowsOfOneObjectInForty`, and in `PlanTest`, `theTableShrinksWhenOneObjectInFortyDiesThoughOthersKeepDying` and `soDoesOneThatHadNoTimeToPrepare`.
