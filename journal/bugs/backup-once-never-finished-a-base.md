# `backup --once` never finished a later base

**Found by** an independent tester (a model).

**How it showed.** Run from cron, it added a few MiB to the base each time, so nothing expired and erased bodies stayed.

**Cause.** It stopped when the newest commit was covered, which the old base and the log did.

**Fix.** It also waits for any base that is due or begun, and expires before it exits.

**Cost.** Such a run takes as long as a base.

**Test.** `BackupProofsTest.oneRunFinishesTheBaseThatIsDueAndDeletesWhatHasExpired`.
