# After salvage, ids could begin below those of the old cluster

**Found by** an independent tester (a model).

**How it showed.** A cluster that had been restored twice was salvaged before it had linked a new object. The next cluster's ids began 10^12 below its ids. None was seen twice.

**Cause.** Each restore lifts the line of ids by 2^40. Salvage knew only the ids that were reachable or reclaimed.

**Fix.** Stores keep the id at which an import went on, in their totals, and new copies inherit it. The highest id of any header would have missed ids that were handed out and not yet written.

**Cost.** A store that was imported by an earlier release does not have the figure.

**Test.** `TransferStoriesTest.salvageGoesOnAboveTheIdsOfAnImportThatNoObjectHasUsed`.
