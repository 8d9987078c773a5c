# The page advised options that it lacks, and could hide its trash

**Found by** an independent tester (a model). A refused undo told the page's user to add `--may-detach`. With 130 sweeps awaiting approval, their lines pushed the trash off the screen. With the ledger down, the page was blank for 5 s.

**Fix.** A refusal keeps its fact apart from its advice, and the page shows only the fact. Blockers past the fourth are folded. The page shows itself after 300 ms, without waiting for its first status.

**Tests.** `TrashPageTest.thePlanNamesWhatAnUndoWouldCutOff` and `WebPageTest.manyBlockersAreFolded`. The blank page has none.
