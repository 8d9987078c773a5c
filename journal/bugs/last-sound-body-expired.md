# The last sound copy of a lost body expired from the backup

**Found by** an independent tester (a model).

**How it showed.** By reading the code: a body that is damaged in every store is empty in the next base, and the older base that has it expires.

**Cause.** Expiry took a base for a replacement of all before it.

**Fix.** Reading the base back finds its lost bodies. The same versions are copied from the stretches that are about to go into its file `rescued`.

**Cost.** Those stretches are read once more, if the base has a lost body. Until they expire, the body is still only in the earlier TIDs.

**Test.** `BackedUpStateTest.aBodyThatTheDatabaseHasLostOutlivesTheStretchesThatHadIt`.
