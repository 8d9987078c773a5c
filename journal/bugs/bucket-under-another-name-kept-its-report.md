# The status vouched for a bucket under its former name

**Found by** an independent tester (a model).

**How it showed.** A backup was started with `localhost` for `127.0.0.1` in `--endpoint`, and found a file missing. `backupTid` stayed, though nothing could be restored.

**Cause.** The ledger keeps a report for each name, and the name is a hash of the endpoint and the address. A folder remembers its last name, and withdraws that report. For a bucket the method had a default that did nothing.

**Fix.** A bucket keeps the name in the key `lock`, as a folder does, and the default is gone. Leaving the endpoint out of the name lost, since two servers may have buckets of the same name.

**Limit.** A bucket that 0.5.0 wrote last has no such key. If its endpoint changes at the same start as the program, run `winnow forget-backups`.

**Test.** `BucketStorageTest.aBucketUnderAnotherNameWithdrawsItsFormerReport`.
