# A jump of the time of day deleted a backup's history

**Found by** an independent tester (a model).

**How it showed.** The backup's machine read eight days ahead for three seconds. All before the newest base was deleted, under `--keep 7d`.

**Cause.** Expiry compared two readings of the time of day.

**Fix.** A base also records the ledger's own clock, and is old only when both clocks say so. A base of format 1 has no such reading, so the ledger
is asked for the age of its TID. A base that began in the future no longer puts off the next.

**Other options.** TIDs as the second clock: they follow the leader's time of day, which is the same clock on a local cluster, and they stay ahead.

**Cost.** Files stay longer by the time for which the ledger was down.

**Test.** `BackupProofsTest.aTimeOfDayThatJumpsDeletesNothing`.
