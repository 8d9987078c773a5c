# Open: steps that take more than they are charged for

Independent testers (models) and earlier readings of the code found these. No fix was tried. Each test is expected to fail, and all but the last are in `UnboundedCostStoriesTest`.

| what goes wrong | cause | what a fix needs | test |
| --- | --- | --- | --- |
| An edit that drops an id, or adds an existing object, costs more in a wider list | A store [indexes the list in memory](../edits.md#finding-an-id-in-a-wide-list), but must load it whole first, and keeps only a 24th of its heap for those | An index of each list on disk that also gives an id's place, which old versions and undo need. [Adding new objects is fixed](edits-loaded-whole-lists.md), and [other edits now share a scan](edits-of-cold-lists-stalled-commits.md) | `droppingFromAWideListLoadsNoList` |
| Two damaged tables do not mend each other if the third copy is gone | A new copy takes rows only from peers | Reading the sound rows of its own old generation too | `TableDamageStoriesTest.twoTablesThatAreDamagedInDifferentRowsMendWithoutAThird` |

The largest transaction in parts was on this list, since it was logged whole twice. [That is fixed](../large-transactions.md).

A copy's old generation stops before the position at which the new one starts, so its rows may be out of date, and the peer cannot read the row that would tell.
Two damaged tables do mend once there is a third store, even an empty one (`twoDamagedTablesMendOnceAStoreIsAdded`).

The manual said that an edit's cost does not grow with its list, and now says what does. That is no fix. An index on disk would not make the old sentence true either:
a list is written whole after 2,048 changes, one old version in 2,048 keeps it whole, and each edit needs room for it. That takes a format that stores lists in pieces.
