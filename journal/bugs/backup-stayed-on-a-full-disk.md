# A backup could not get off a full disk

**Found by** an independent tester (a model), the first two by reading, and the third on a small tmpfs.

1. A run that filled the disk between a catalog and its copy left three files. Expiry made room by deleting the newest one's copy, which was not there, so every later run failed too. It now deletes the older catalogs as well.
2. A run expired first only if less than 1 MiB was free. But a part that does not fit gives its room back, which may be 16 MiB, and a disk may lack only inodes. The next run then failed at its first write, which stopped an expiry that was still reading. On the tmpfs the expiry was quicker.
   Now any thread whose file fails waits for an expiry, and goes on if that has deleted something. A higher threshold was not chosen, because a step of the log gives back all its parts, and may have 2 GiB.
3. If the disk filled while `--once` was scrubbing, it said only "the backup was stopped". It now gives the failure that stopped it.

**Tests.** `BackupFolderTest.expiryGoesThroughAfterTheDiskFilledBetweenACatalogAndItsCopy`, and in `BackupProofsTest`, `aPartThatDoesNotFitWaitsForWhatExpires` and `oneRunNamesAFullDiskThatEndsItWhileItScrubs`. All three failed before.
