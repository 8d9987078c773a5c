# One damaged table of three made salvage give up

**Found by.** An independent tester (a model).

**How it showed.** Salvage failed and asked for every folder. Leaving the damaged one out made it succeed.

**Cause.** The TID was fixed by the newest copies, and often only one copy of a partition reaches it. Rows had no other source.

**Fix.** If no copy that reaches the TID gives a row, salvage names the partition, passes that copy over, and begins again at the TID that the rest share.

**Options and costs.** Checking every table first would read all of them twice. Beginning again repeats the work so far, and cannot be done into a pipe.

**Test.** `SalvageStoriesTest.aDamagedTableCostsOnlyWhatNoOtherCopyHadSaved`.
