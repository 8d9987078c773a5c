# In an upgrade, the repeat of a stored edit was called invalid

- **Found by** an independent tester (a model), with one gateway on 0.3.0 and one on the new program. No release had the bug.
- **How it showed.** An edit without `after` committed at the old gateway, and its repeat at the new one was `INVALID`, which means that nothing was stored. So was the renewal of a prepared edit.
- **Cause.** The rule that [edits need a date](../dated-requests.md) was checked before the ledger was asked, and at every cluster version. A check that needs no state is certain only if every gateway has always made it.
- **Fix.** `Commits.checkDated` asks for a date only from cluster version 5. It logs its refusal, which bars a copy that is still on its way through another gateway, and it lets a request pass that has committed or is prepared.
- **Rejected.** Testing the cluster version alone moves the false refusal to the moment of finalizing. Asking the ledger without logging misses a copy that is on its way.
- **Test.** `UndatedEditsInAnUpgradeTest`. No test has a copy on its way at that moment.
- **Cost.** An undated edit takes two trips to the leader and a record in the log, and its mended form needs a new `requestId`. Until the upgrade is finalized, a copy that is over ten minutes late is made again, as in 0.3.0.

**Since 0.4.0.** [Cluster version 4 no longer runs](../dropping-cluster-version-4.md), so what happened only before finalizing is gone, with its tests.
