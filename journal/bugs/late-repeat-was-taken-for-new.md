# A late repeat was taken for a new request

- **Found by** an independent tester (a model), with copies sent 11 minutes late, and with a `finish` after a restore.
- **How it showed.** An edit without `after` was made twice, and a child that had been linked again was reclaimed. With `after`, a refused or aborted edit committed. `finish` and `abort` denied a transaction that had committed. A late copy of a committed write got `CONFLICT`.
- **Cause.** The ledger took a request id that it did not know for one that had never been used. It looked at `after` only for a request that had passed validation, and compared it only with the newest forgotten commit.
- **Fix.** [Requests are dated](../dated-requests.md). `RequestHorizon` decides in one place whether an unknown id is new. If it may not be, the answer is `UNAVAILABLE` with `forgotten`. Edits with no write need a date.
- **Tests.** `OutcomeStoriesTest`, `ClientOutcomesTest` and `test_endings.py`.
- **Cost.** A client reads a date at most once a second (Java) or every 4 s (Python). Programs that send bare edits must add `after`. An `abort` of an undated id that the cluster has not seen no longer gives 0.
- **Wrong guess.** Dating by the log's position looked necessary. But the clients of 0.3.0 send the newest commit's TID, which stands still in an idle database, so they would have been refused there for ever.

## Requests without a date

- **Found by** two more independent testers (models).
- **How it showed.** The late copy of an undated commit got `CONFLICT`. After the late repeat of an undated `prepare` or `stage`, `abort` gave 0 for the stored transaction. Before an upgrade was finalized, dated requests fared the same, and the `abort` of a new one was `forgotten`.
- **Cause.** The leader took a recent attempt or a staged part as proof that an id was new. Either may be a late copy. At cluster version 4, only proposals could carry a date.
- **Fix.** Only a date, or a proposal that is valid, counts as proof. Before a gateway reports a refusal of an undated request, `LateCopyCheck` works out a date from its content.
  A request did not commit before a version that it names, nor while an object that it writes still had the version that it replaces. If that leaves a doubt, the answer is `forgotten`.
  The date goes in a `Renew` with no lease, which 0.3.0 ignores, so the same call serves dated requests at version 4. A gateway of 0.3.0 still gets 0 for the abort of what it has just tried.
- **Tests.** `OutcomeStoriesTest` and `UpgradeOutcomeStoriesTest`.
- **Cost.** An undated refusal or part takes one more trip to the leader, and in an old database up to 64 reads of versions. So does a dated `finish` or `abort` at version 4, without the reads.
  A first attempt with no date is `forgotten`, in place of `CONFLICT`, if all that it writes was changed over 10 minutes or a window ago. A client of 0.3.0 repeats that until its timeout.
- **Wrong guess.** We first held that versions are no date, since they may be years old. But the moment at which a version was replaced is one, and in an ordinary conflict it is recent.

| option | why not |
| --- | --- |
| Require a date | It refuses every commit of a 0.3.0 client |
| Doubt every undated abort | The ZODB storage of 0.3.0 aborts each refused vote, and would wait for its timeout each time |
| Doubt only if the object has the request's content | A later write hides that |

Later fixes made [an undated abort final](undated-copy-committed-after-its-abort.md), and kept versions from [vouching for an id](abort-denied-a-resolved-commit.md).

## Where a request without a date stays in doubt

Another tester (a model) showed that a first attempt was `forgotten` if its object had 70 new versions. The check now tries an old snapshot too. That does not help if the object [has been reclaimed](write-of-a-reclaimed-object-was-forgotten.md).

If all that a request writes was replaced over 10 minutes ago, its own commit would have left the same versions, so `forgotten` is the true answer. `aConflictWithALongPastCommitIsCertainOnlyWithADate` shows both sides.
An election between a conflict and an undated `abort` makes that `forgotten` too, since only the old leader had seen the id's versions. The same holds for parts that were staged under an undated id.
Logging each such proof would cost a record for each conflict, and would save only a wait: the answer is vague, but not false, and the id is barred either way. `anUndatedAbortIsCertainThoughAnElectionFollowedItsConflict` is expected to fail.
