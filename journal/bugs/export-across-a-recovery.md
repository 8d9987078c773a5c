# An export across a forced recovery held half a commit

**Found by.** An independent tester (a model).

**How it showed.** A slow export had one write of a lost commit and a dangling reference, under a valid digest, and exited 0.

**Cause.** A pass was checked only against the window. Nothing asked whether its TID was still in the log.

**Fix.** A pass collects the position of every answer, from the ledger and the stores. The export has the leader verify them after each pass and after its last
read.

**Options and costs.** Checking the pass's TID alone misses a store that left out versions by a later, lost position. [histories.md](../histories.md) has the
options that were weighed, and the costs.

**Test.** `HistoryStoriesTest.anExportFailsIfWhatItHasReadIsLost`. `anExportOutlastsAnOutageOfTheLedgerThatLosesNothing` guards the other side.
