# `salvage` and `up` gave wrong advice, and `backup` gave up at its start

**Found by** independent testers (models).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `salvage live/store-*`, with no output's name, advised removing `store-1` | Any path that exists got that advice | A folder is named as one | `ImportFileTest.anExportOntoAFolderDoesNotAdviseRemovingIt` |
| `salvage /dev/stdout` exited 0 with a file that no import takes | Its report went to standard output too | It chooses the stream as `export` does | `ExportTargetTest` |
| `backup` exited 1 if no ledger answered in its first minute | Only its later steps tried again | Without `--once`, it waits for the cluster | `BackupCommandTest` |
| `up` during an open import waited 3 minutes, and pointed to the runbook for a lost quorum | It waited for ids, which an import refuses | It reads the status, and says at once that the import must end | `SubtreeRestoreTest.anInterruptedRestoreIsFinishedAtItsOwnTidAndAnotherDatabasesSubtreeIsRefused` |
