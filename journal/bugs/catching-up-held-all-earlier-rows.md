# A store that caught up on emptied lists ran out of heap

- **Found by** an independent tester (a model). A store of 256 MiB was away while 130 lists of 500,000 references were emptied. It died as it caught up, and again after each restart.
- **Cause.** A copy that catches up in place keeps the first value of each row that it changes. `RevertibleTable` read those for a whole save into one list. A deleted row is charged about 90 bytes, so nothing began a save sooner, and the restart made the same save.
- **Fix.** The first values are written ahead of the save, 1 MiB at a time. Such a value is still the row's own, so a crash in between changes nothing. That covers every writer of the table, also the early erasure and the purge.

| option | why not |
| --- | --- |
| Charge a deletion with the size of its row | Every deletion would need a read on the loop, and one record may delete more than the limit |
| Rename the row and never read it | The table has no such operation |

- **Cost.** One more fsync for each MiB of first values, only while catching up.
- **Bound.** Those rows claim no room on the disk. They copy rows that the same save deletes or replaces, and both stay until a compaction.
- **Tests.** Both of `RevertibleTableTest` failed first.
