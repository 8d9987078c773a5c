# A restore held all of a log file's edits in memory

- **Found by** an independent tester (a model), by reading. No release had this bug.
- **Cause.** A wide list was whole only once in each file. A reader goes backwards, so it kept every edit until it came to the file's start.
- **Fix.** After edits that take about 32 MiB in memory, the next step writes each list whole again.
- **Not chosen.** A reader could spill the edits to disk, but that needs a scratch folder to save a few whole lists.
- **Test.** `LoggedListsTest`, which failed before.
