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

At first the rule held for all ids, and another tester (a model) showed that a client of 0.3.0 could then never finish across a recovery. So for an undated id the gateway names the recovery.

It did so even for a `finish` that it had itself held since before the abort, while it was frozen or cut off. Now it names only a recovery that it knew of when the call arrived, and none just after a freeze.
Otherwise the answer is a plain `UNAVAILABLE`, which a client of 0.3.0 repeats unless it has aborted. `anUndatedFinishThatAFrozenGatewayHeldDoesNotCommitWhatLostItsAbort` failed without that.

**What no fix can reach** is a copy that a proxy or the network holds through the whole recovery. Compare two runs. In one, the client aborts, and its earlier `finish` arrives late. In the other it never aborts, and repeats its `finish`, as the manual of 0.3.0 tells it to.
The recovered log and the bytes that arrive are the same, so both get the same answer. We commit, since refusing would tear every transaction of the second kind from its partner, and a forced recovery may lose any acknowledged step anyway.
`aLateUndatedFinishDoesNotCommitWhatLostItsAbort` is expected to fail.

| option | why not |
| --- | --- |
| Gateways or stores tell the new leader of the aborts that they saw | Those nodes may be lost too. Waiting for all of them would block every `finish`, and not waiting proves nothing |
| Turn away the first `finish`, and take the second | A client's earlier attempts can be several late copies |
