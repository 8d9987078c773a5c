# A running backup exits when its newest log file is removed (open)

- **Found by** an independent tester (a model).
- **How it shows.** Under load, the backup names the missing file and exits 1. The manual says that it takes a new base.
- **Cause, by reading.** `LogTaker.step` meets the missing file before the inspection that runs every 10 s.
- **Not yet tried.** Treating that failure as the inspection would. There is no test yet.
