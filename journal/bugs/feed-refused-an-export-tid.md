# The feed refused the TID of the cluster's own export

- **Found by** an independent tester (a model), on real processes. It was never released.
- **How it showed.** A consumer loaded an export and called `changes` after its TID. It got `SNAPSHOT_TOO_OLD`, "of a history that this database does not have". So did one that began with a read `at` a hold's TID.
- **Cause.** The [fix for a parallel cluster's TID](feed-takes-a-tid-of-a-parallel-cluster.md) took only commits' TIDs. An export is as of the newest record, which is usually a tick.
- **Fix.** Each member also keeps the TIDs of all other records, as long as the feed (`OtherTids`). A gateway asks for them only about a TID that is no commit's. The TID just below a commit passes too, since the runbook reads there.
  Any TID from before the upgrade passes, as it did. An empty reply after such a TID names the log's end, so a subscriber of an idle database does not age out. The refusal says only what is known.
- **Tests.** `FeedStartStoriesTest`; every case failed before. On real processes, the TIDs of an export (also one made by fd991a4), a hold, an audit, a backup and an imported cluster worked after a restart. No test in the suite covers the upgrade.

| option | why it was not built |
| --- | --- |
| Undo the earlier fix | A restored cluster would again take the old one's TIDs in silence |
| Let an export name its last commit | Holds, audits and `analysedTid` would each need the same, and a hold's TID is also its order's |
| Let a read name the last commit up to its `at` | It changes a released reply, and costs such reads a call to the ledger |
| Keep the list back to the last commit | An idle database's list would grow for ever |

## What it costs

- One small row a second in the ledger's table, kept for the window and through holds. Its size was not measured.
- Until the next commit, each call after such a TID makes two more calls to the ledger.
- Two starts that earlier releases took are refused. One is a number that the caller made up, such as a time of day, even if a read `at` it was answered. The other is a TID that is no commit's and is older than the window, even if nothing was committed since. A hold before the export prevents that.
