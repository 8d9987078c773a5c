# A backup changes its format before the upgrade is finalized

This bug is open. The new program writes only format 5, so 0.4.0 refuses a folder from the new backup's first write on. Finalizing needs that backup to have run, so there is always such a moment.
Whoever goes back after it must give 0.4.0 a new folder, and wait for a base. The new program still restores from the old folder, also into a cluster of 0.4.0.

| option | why not |
| --- | --- |
| Write format 4 until then | This is the real fix. It needs the whole writer that appended, with its locks for assistants, beside the new one |
| Leave the old catalog as it was | 0.4.0 could go on, but its `restore` would give the state of that day as the newest. A refusal is safer |
| Write nothing until then | Whoever follows 0.4.0's steps would have no backup while trying the new release |

`OlderReleasesTest.theLastReleaseCanUseItsBackupUntilTheUpgradeIsFinalized` shows it, and is expected to fail.
