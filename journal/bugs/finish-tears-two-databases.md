# One database of a transaction can commit without the other

- **Found by** an independent tester (a model), who read that one database's `finish` can outlast another's lease of five minutes.
- **How it showed.** We ran a shorter case: the first `finish` commits, and all its answers are lost. ZODB then aborts the second database. The caller gets `UnfinishedCommitError`.
- **Cause.** ZODB finishes its databases in turn, and no coordinator keeps its decision.
- **Open.** No fix was built. `test_two_databases_agree_though_the_first_finish_is_never_answered` is expected to fail.

| option | why not |
| --- | --- |
| Give up the first `finish` before the other lease ends | A frozen gateway still delivers it later |
| Finish the second database while the first is silent | If the client is only cut off from the first, that lease ends. This tears a transaction that now aborts whole |
| Leases with no end | A hung client would keep its locks for ever |
