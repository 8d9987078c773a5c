# A backup joined two histories of a restored ledger

**Found by** an independent tester (a model).

**How it showed.** The ledger was restored from a copy while the backup ran. In the log, a transfer of the lost history stayed, so the newest state had money that
never existed. In a base, objects were missing from TIDs that had restored rightly before.

**Cause.** Both checked only the place at which they had begun, which the restored ledger still had.

**Fix.** Each step of the log verifies its old head, the end of the log that bounds its commits, and every store's answer. A scan saves its stores'
positions in the catalog before its files keep what they gave, and verifies them with the log's present head at its end. The log's step verifies them too, so one
thread alone decides to begin anew. An import into the database is noticed by the same question.

**Other options.** Positions in the scan's files: a resumed scan would have to read every finished file again.

**Cost.** One more call to the ledger for each step, and a write of the catalog for each fsync of a scan.

**Test.** `BackupProofsTest`: `commitsThatWereFetchedFromALostHistoryDoNotJoinTheLog`, `aScanThatOnceReadALostHistoryIsNeverDone`. They hand in a
position of an unknown term, and restore no ledger.
