# An export failed if every store restarted just before its end

- **Found by** an independent tester (a model), by reading, and shown by the test below.
- **Cause.** The reclaimed ids are read from checkpoints at one marker, which stores keep only in memory.
- **Fix.** The export makes another pass with a new marker, at most twice. Answers that still come for the old marker are dropped.
- **Cost.** It first waits a minute for a store that has the checkpoint.
- **Test.** `ExportStoriesTest.anExportGoesOnIfEveryStoreRestartsAfterItsMarker`, which failed before. It writes no file.
