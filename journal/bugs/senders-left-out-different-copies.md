# An import could not be finished if its senders left out different copies

- **Found by** reading, and shown by the tests below.
- **How it showed.** Two senders each went on without another slow store. `finish` said that too few stores held all of a partition. One sender got the same if two stores were down at different times.
- **Cause.** A batch needs any two copies, but the end needs two that have every batch.
- **Fix.** Any two copies have every batch between them. If no two agree, `MissedBatches` lists their ids, and sends again what only some of them have.
- **Not chosen.** The ledger could name the one copy that all senders may leave out. That would not help when stores are down in turn.
- **Cost.** The missed objects pass through the process that finishes. No message changes.
- **Tests.** `anImportIsFinishedAlthoughEachSenderLeftOutAnotherSlowCopy` and `orEveryCopyWasDownForSomeBatch`, in `TransferStoriesTest`.
