# A late finish committed a transaction whose abort was lost

- **Found by** an independent tester (a model).
- **How it showed.** A transaction was prepared and aborted. A forced recovery lost the abort, and a late copy of a `finish` then committed it.
- **Cause.** No record tells such a transaction from one that still waits for its `finish`. Only its owner knows.
- **Fix.** The `finish` of what was prepared before a forced recovery must name that recovery, which the first attempt's failure gives. No copy from before the abort can. The clients' prepared transactions and the ZODB storage name it, unless they have called `abort`.
  An abort by another process is lost like any other acknowledged step. The rule holds from cluster version 5 on, and not for a ledger whose folders are restored, since that looks like a restart.
- **Options.** Ending every prepared transaction at the recovery would tear those that really wait for their `finish`, which is the common case. Asking for a renewal first fails if that is a late copy too.
- **Tests.** `OutcomeStoriesTest`: `aLateFinishDoesNotCommitWhatLostItsAbortInAForcedRecovery` and the next.
- **Cost.** A field in `FinishRequest` and in `Failure`.

## Request ids without a date

At first the rule held for all ids, and another tester (a model) showed that a client of 0.3.0 could then never finish across a recovery. So in 0.4.0 the gateway named the recovery for an undated id.

That needed a second special case, for a `finish` that a frozen gateway had held since before the abort. And it could not stop a copy that a proxy held through the whole recovery: such a copy has the same bytes as the honest repeat of a client that never aborted.

**Fix.** The rule holds for all ids again, and both special cases are deleted. The clients of 0.4.0 name the recovery whatever the id. A program that calls `finish` by hand gets `forgotten` with a `recovery`, and the transaction stays prepared until it repeats the call with that number or its lease ends.
`aLateUndatedFinishDoesNotCommitWhatLostItsAbort` was expected to fail, and now passes.

| option | why not |
| --- | --- |
| Gateways or stores tell the new leader of the aborts that they saw | Those nodes may be lost too. Waiting for all of them would block every `finish`, and not waiting proves nothing |
| Turn away the first `finish`, and take the second | A client's earlier attempts can be several late copies |
