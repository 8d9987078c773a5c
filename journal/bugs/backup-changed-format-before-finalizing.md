# A backup changed its format before the upgrade was finalized

The new program wrote only format 5, so 0.4.0 refused a folder from the new backup's first write on. Finalizing needs that backup to have run, so there was always such a moment, and whoever went back after it needed a new folder and a new base.

| option | why not, or why |
| --- | --- |
| **Write format 4 until then** | It first seemed to need the whole old writer, with its locks for assistants. It needs only frames, a log that is appended to, and scans that one process takes |
| Leave the old catalog as it was | 0.4.0 could go on, but its `restore` would give the state of that day as the newest |
| Write nothing until then | Whoever follows 0.4.0's steps would have no backup while trying the new release |

**Fix.** Below cluster version 6, a folder without a key stays in format 4, unless it has left that already. A running backup changes over by itself when the upgrade is finalized.

**Cost.** Until then nothing is compressed, assistants wait, and a partition's scan that is interrupted begins again. `OldFileWriter`, `OldLogWriter` and `OldScanFiles` can go with the next release.

**Test.** `OlderReleasesTest.theLastReleaseCanUseItsBackupUntilTheUpgradeIsFinalized` was expected to fail. It now lets the two programs take turns in one folder, and has 0.4.0 check every file.
