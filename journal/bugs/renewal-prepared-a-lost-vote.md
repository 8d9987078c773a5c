# A renewal prepared again what a recovery had lost

- **Found by** an independent tester (a model).
- **How it showed.** A ZODB transaction read a payment and voted. A recovery lost both, and the transaction committed all the same.
- **Cause.** A renewal repeats the `prepare`, which the ledger took for new. Only the vote checks that the snapshot is not lost.
- **Fix.** A renewal carries the date 1. That renews what is prepared, and is `forgotten` otherwise. The Java and Python clients do the same.
- **Options.** Checking the snapshot at each renewal races with the `finish`. A new field would be ignored by a gateway of 0.3.0.
- **Tests.** `test_neither_a_lost_vote_nor_an_upload_that_lost_its_end_commits`.
