# Open: steps that take more than they are charged for

Independent testers (models) and earlier readings of the code found these. No fix was tried. Each test is expected to fail, and all but the last are in `UnboundedCostStoriesTest`.

| what goes wrong | cause | what a fix needs | test |
| --- | --- | --- | --- |
| An edit's cost grows with its list once several wide lists are busy | A store tries and applies it on the whole list, and keeps only a 24th of its heap for those | Adding a new object needs no list, if the trial is told that it is new. Other adds and drops need an index of each list on disk. Caching only the filters would just move the limit | `addingANewObjectToAWideListLoadsNoList` |
| The largest transaction in parts stops other commits for up to 2.5 s | It is logged whole at the prepare and at the finish | [Stores that stage the bodies](../transactions-in-parts.md#what-the-aim-needs) | `preparingATransactionDoesNotLogItsPartsAgain` |
| Two damaged tables do not mend each other if the third copy is gone | A new copy takes rows only from peers | Reading the sound rows of its own old generation too | `TableDamageStoriesTest.twoTablesThatAreDamagedInDifferentRowsMendWithoutAThird` |
