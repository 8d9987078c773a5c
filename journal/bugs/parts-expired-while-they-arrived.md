# A transaction that took over five minutes to send never committed

- **Found by** an independent tester (a model), with 40 MB on a link of 1 Mbit/s. ZODB reported a conflict on the root, and each repeat ended alike.
- **Cause.** No renewal reached past five minutes after the first part. That limit is there so that nobody holds locks for ever, but parts hold none.
- **Fix.** The five minutes count from the newest part. Repeats and renewals still cannot lengthen them. The record already carried that time, so the fix needs no finalized upgrade. The simulator's `StagedLeases` judges by the new rule.

| option | why not |
| --- | --- |
| No limit, while the client renews | A stuck client would hold its places and its disk space for ever |
| A longer limit | Some link is slower still |

- **Cost.** A client that sends a new part every few minutes keeps its earlier ones in the ledger, until it has the most parts that a transaction may have.
- **Tests.** `PartStoriesTest.partsLastForAsLongAsNewOnesKeepComing` failed first.

## Still open: over ten minutes

The clients date their request ids, and the ledger refuses a request once it has forgotten a commit after its date. That takes at least ten minutes. One part must also still arrive within the lease.
The tester's case still fails, on a crowded machine: after 618 s, with an error that calls the outcome unknown, although no other client wrote. Its 40 MB need only 320 s of that link, and we did not find out where the rest went.
Parts that have been open since their date was fresh prove that the id is new, since any outcome ends them. The ledger would have to log that proof, and each check for a late copy would have to accept it, also after a forced recovery.
`PartStoriesTest.alsoOnceTheLedgerHasForgottenTheCommitsSinceTheirDate` is expected to fail.
