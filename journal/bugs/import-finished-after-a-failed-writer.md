# An import could be finished after a writer had failed

- **Found by** reading, and shown by the tests below.
- **How it showed.** An id was added twice with different content. Its writer failed, but `finish` opened the database. Each copy keeps what reached it first, so the copies could differ.
- **Cause.** `finish` went by the count of objects and their references, which such a failure leaves right. A writer threw its failure once, so a second `flush` returned.
- **Fix.** `Import` remembers the first failed batch and the writers that are not flushed. That covers one process, so a store also saves the disputed id, and gives it in every later answer of that import.
- **Also found.** A refused `addLost` had already marked its id, so the sound object that followed was stored as lost.
- **Not chosen.** Failing the import after a refused `add`: nothing of that object was taken, and programs of 0.2.0 may go on.
- **What is left.** If the only copy that saw both contents is down, another process can still finish.
- **Tests.** `TransferStoriesTest.andThenNoSenderCanFinishEvenAfterTheStoresHaveRestarted`, and two in `BackupTest`. All failed before.

`TransferStoriesTest.norWhileTheOnlyCopyThatSawBothContentsIsDown` shows what is left, and is expected to fail.
