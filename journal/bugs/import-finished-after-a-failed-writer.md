# An import could be finished after a writer had failed

- **Found by** reading, and shown by the tests below.
- **How it showed.** An id was added twice with different content. Its writer failed, but `finish` opened the database. Each copy keeps what reached it first, so the copies could differ.
- **Cause.** `finish` went by the count of objects and their references, which such a failure leaves right. A writer threw its failure once, so a second `flush` returned.
- **Fix.** `Import` remembers the first failed batch and the writers that are not flushed. That covers one process, so a store also saves the disputed id, and gives it in every later answer of that import.
- **Also found.** A refused `addLost` had already marked its id, so the sound object that followed was stored as lost.
- **Not chosen.** Failing the import after a refused `add`: nothing of that object was taken, and programs of 0.2.0 may go on.
- **Tests.** `TransferStoriesTest.andThenNoSenderCanFinishEvenAfterTheStoresHaveRestarted`, and two in `BackupTest`. All failed before.

## When no copy that answers has seen both contents

Another process could still finish if the only copy that saw both was down. So could any, if a copy took the other content and went down before the second came.

- **Fix.** Each copy keeps a sum of hashes over what it loaded, also when it is copied from a peer during the import. `finish` needs two copies with the same count and sum, and checks the references on those. The Base carries the sum, so a third copy that differs is copied anew.
- **Lost bodies.** A body that is given as lost hashes differently from the real one. If a repeated restore has found it, the copies take the side that two of them have.
- **Not chosen.** Hashing at the end would need no stored sum, but a copy that returns cannot scan its rows while it applies the Base. Waiting for all three copies would stop an import for one failed store.
- **Cost.** Four messages and records gain a field, and so does the stores' row of totals during an import. An import that begins below cluster version 5 keeps no sums.
- **Tests.** `norWhileTheOnlyCopyThatSawBothContentsIsDown`, `aCopyThatWasDownWithOtherContentIsCopiedAnew` and `aCopyThatIsMadeDuringAnImportAgreesWithItsSource`, in `TransferStoriesTest`.
