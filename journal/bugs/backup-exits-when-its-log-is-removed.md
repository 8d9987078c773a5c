# A running backup exited when its newest log file was removed

**Found by** an independent tester (a model).

**How it showed.** Under load, the backup named the missing file and exited 1. The manual says that it takes a new base.

**Cause.** `LogTaker.step` met the missing file before the inspection that runs every 10 s.

**Fix.** When a step fails on a file, the newest stretch is inspected at once. If it is damaged, a new base follows. Otherwise the disk is at fault, and the backup exits as before. It also exits if the whole folder has gone, since a new base might fill the disk below an unmounted one.

The inspection also passed over a base's `rescued` file, though a restore fails if that is damaged. It now checks its label and its end. The catalog does not list that file, so its removal shows only as lost bodies in a restore.

**Tests.** `BackupProofsTest.aRunningBackupWhoseNewestLogFileIsRemovedTakesANewBase`, `BackedUpStateTest.aFileOfRescuedBodiesIsInspected`.
