# A late repeat was taken for a new request

- **Found by** an independent tester (a model), with copies sent 11 minutes late, and with a `finish` after a restore.
- **How it showed.** An edit without `after` was made twice, and a child that had been linked again was reclaimed. With `after`, a refused or aborted edit committed. `finish` and `abort` denied a transaction that had committed. A late copy of a committed write got `CONFLICT`.
- **Cause.** The ledger took a request id that it did not know for one that had never been used. It looked at `after` only for a request that had passed validation, and compared it only with the newest forgotten commit.
- **Fix.** [Requests are dated](../dated-requests.md). `RequestHorizon` decides in one place whether an unknown id is new. If it may not be, the answer is `UNAVAILABLE` with `forgotten`. Edits with no write need a date.
- **Tests.** `OutcomeStoriesTest`, `ClientOutcomesTest` and `test_endings.py`.
- **Cost.** A client reads a date at most once a second (Java) or every 4 s (Python). Programs that send bare edits must add `after`. An `abort` of an undated id that the cluster has not seen no longer gives 0.
- **Wrong guess.** Dating by the log's position looked necessary. But the clients of 0.3.0 send the newest commit's TID, which stands still in an idle database, so they would have been refused there for ever.

## What stays open

A request with writes and no date cannot be told from its own late copy. It commits at most once, but the copy of a committed one gets `CONFLICT`, and that of an aborted one can commit.
Requiring a date would refuse every commit of a 0.3.0 client. The versions that the request names are no date, since they may be years old. `OutcomeStoriesTest` has the test that is expected to fail.

A forced recovery that loses a transaction's end leaves it prepared. Its abort or lapse is then reported as forgotten. But a late copy of a `finish` still commits one whose abort was lost, because no record tells the two apart.
Ending all prepared transactions at the recovery would stop that, and would tear every transaction that really was waiting for its `finish`. That is the common case, so it was rejected. The same class has the test.

## A late repeat before the end

Another tester (a model) repeated a `prepare` after its id was forgotten, and then ended the id. `abort` and `finish` both denied the stored transaction, because the leader took a recent attempt or a staged part as proof that the id was new.
Two cases are fixed. A `finish` ignores refused attempts. A `prepare` that is answered `forgotten` ends its staged parts in doubt, at the cost of one record.

The rest stays open: if neither the id nor the `prepare` has a date, the `abort` after the late repeat still gives 0. Parts that are staged again under an undated id mislead `abort` and `finish` in the same way, unless a dated `prepare` follows.
The ledger cannot tell that from a new request that was refused. Doubting them all was rejected, since the ZODB storage of 0.3.0 aborts each refused vote, and would repeat every such abort until its timeout.
`anAbortAfterALateUndatedPrepareDoesNotDenyTheCommit` is expected to fail.
