# Three things that the ZODB storage missed after a forced recovery

An independent tester (a model) found each, with a site that kept running through the recovery. The tests are in `test_recovery.py`.

**A blob was stored without its end.** A large blob is uploaded in several commits before the vote. The recovery kept only the first, so the manifest existed, and the transaction committed. No other process could read the blob.
The vote checks the version of each finished manifest, and an upload that is lost in any way is a `ReadConflictError`. That costs one read for each uploaded blob.
`test_an_upload_that_lost_its_last_commit_is_not_linked` stands in for the recovery by rewriting the manifest.

**Lost reads went unnoticed until the next commit.** When a prepare named no history, the storage took the present one from a read. But a read names the history of the last commit, which a recovery does not change.
The tester saw a wrong kind of error, and suspected worse. A transaction in parts did commit what it had derived from a lost commit.
A last commit that is older than the snapshot also counts as a loss. Always reading at the snapshot would fail every large transaction that outlasts the window.
The test is `test_a_loss_is_noticed_before_the_next_commit_and_by_a_transaction_in_parts`.

**An object stayed reclaimed in one process.** The cache remembers the ids for which votes were refused as reclaimed. A recovery that lost only the sweep brought such an object back, and that process raised `POSKeyError` for it until a restart.
The cache asks the cluster before it hides a fetched record, which costs a call only for those ids. Clearing them at a new history would come too late, for the reason above.
The test is `test_an_object_loads_again_once_its_sweep_is_lost`.
