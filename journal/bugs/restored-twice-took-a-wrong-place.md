# An item that was restored twice could get a wrong place in its folder

**Found by** an independent tester (a model), in 9 of 40 random histories of deletions and restores.

**Cause.** For a neighbour that was missing when the item was deleted, the restore looks at the last order that had the neighbour. If the item was not in that order, it concluded that the neighbour had left before the item came, and so goes first. But the item may have been missing because of an earlier deletion.

**Fix.** While the item already existed, the search goes on to an order that has both. The first guess stands only if there is none. Remembering places in the site would also work, but a restore should leave nothing of its own there.

**Cost.** In that case it reads more of the folder's earlier states, at most those of the window.

**Test.** `test_an_item_that_is_restored_twice_keeps_its_place`.
