# A lock was held while a commit's parts were read

**Found by** `UpgradeAndLossSeedsTest.seedsThatLoseCommitsKeepEveryPromise`, which hung.

**Cause.** `PartRows.withGraph` read the disk inside a monitor, so that readers of one large commit would build its graph once. The simulator suspends offloaded work at a read, and the next reader then blocked its only thread.
On real threads, one slow read would have held up every feed that met any commit in parts.

**Fix.** There is no lock, and the first graph that is finished is shared. Each feed reads one stretch at a time, so at worst each builds a copy for a moment, of 42 MB for two million writes. That peak has not been measured.
