# A backup's log had a wide list whole four times a second

- **Found by** an independent tester (a model).
- **How it showed.** Small edits of a folder with 500,000 references cost the backup a hundred times what those of a small folder did.
- **Cause.** A store's answer begins with each object's whole list, and every step wrote its answers as they came.
- **Fix.** `LoggedLists` remembers the lists that the newest log file has, up to 64 MiB, and writes the difference as a `Sequel`. The file's reader joins each sequel to the page with the whole list, so nothing else had to change. Each file still stands alone, and has the list once, which is every ten minutes.
- **Options.** Edits that lean on the base would let one damaged file spoil later ones. Longer steps would raise the backup's lag.
- **Cost.** Such files have format 4, which is written from cluster version 5 on.
- **What is left.** The store still reads and sends the whole list in each step in which it was edited. Only the folder's size is fixed.
- **Test.** `BackupProofsTest.aWideListIsInALogFileOnceAndRestoresAtEveryTid`, which failed before.
