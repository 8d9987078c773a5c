# A late finish committed a transaction whose abort was lost

- **Found by** an independent tester (a model).
- **How it showed.** A transaction was prepared and aborted. A forced recovery lost the abort, and a late copy of a `finish` then committed it.
- **Cause.** No record tells such a transaction from one that still waits for its `finish`. Only its owner knows.
- **Fix.** The `finish` of what was prepared before a forced recovery must name that recovery, which the first attempt's failure gives. No copy from before the abort can. The clients' prepared transactions and the ZODB storage name it, unless they have called `abort`.
  An abort by another process is lost like any other acknowledged step. The rule holds from cluster version 5 on, and not for a ledger whose folders are restored, since that looks like a restart.
- **Options.** Ending every prepared transaction at the recovery would tear those that really wait for their `finish`, which is the common case. Asking for a renewal first fails if that is a late copy too.
- **Tests.** `OutcomeStoriesTest`: `aLateFinishDoesNotCommitWhatLostItsAbortInAForcedRecovery` and the next.
- **Cost.** A field in `FinishRequest` and in `Failure`.
- **What is left.** The rule holds only for a request id with a date. At first it held for all, and another tester (a model) showed that a client of 0.3.0 could then never finish across a recovery.
