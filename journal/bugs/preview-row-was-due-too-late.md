# A row of the preview had a due time that was too late

**Found by** an independent tester (a model). One commit emptied a folder of 6,000 documents, and 24 s into a window of 30 s one of them was saved. Its row of 1,500 then showed a whole window left,
and 1,499 of them went 6 s later. The same followed when a subfolder was deleted from a detached folder, and the folder was saved afterwards. The page's Resume dialog adds up these times.

**Cause.** A row was dated by the last use of its first top. But a row may have many tops, and a deletion inside the trash keeps its mark, so that top need not reach all of the row.

**Fix.** `RowWindows` dates a row by its commit, which is never too late. It takes a later use only after a walk down from the top has found every object of the row. Rows whose top nobody has used since cost nothing more.

| option | verdict |
| --- | --- |
| Trust the top if the row has only one | Misses the deletion inside |
| Always date a row by its commit | Safe, but a tree in use would show as overdue for as long as it is kept |
| Have each partition send the oldest use among its share | Too early for every saved folder, whose documents' rows do not show the save. It also changes a message |

**Cost.** A used row of over 65,536 objects, or one that cannot be walked in half a second, shows its commit's due time, which is too early. `explain` gives any one object's.

**Tests.** The simulator's oracle never looked at a preview's due times. `Previewed` now does, and failed both `aSaveOf…` stories of `PreviewStoriesTest` before the fix.
