# One damaged block stopped `salvage`

**Found by** an independent tester (a model).

**How it showed.** With a bit flipped in the first block of one copy's table, it wrote nothing, although it was given two sound copies.

**Cause.** The copy's open sets were read after the code that passes over a damaged copy. The simulated table failed only scans that found a row, so no story met it.

**Fix.** `SavedCopy.openAll` names that copy and passes over it. `LastCopies`, the other reader, did so already. The simulated table now fails a seek too.

**Test.** `SalvageStoriesTest.aCopyWhoseOpenSetsAreDamagedIsPassedOver`.
