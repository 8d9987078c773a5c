# `salvage` after an orderly stop lacked the last commits

- **Found by** an independent tester (a model).
- **How it showed.** `salvage` lacked 4 commits that were acknowledged 3 s before `down`, and said so. Just after a cluster's start, it refused the folders altogether.
- **Cause.** SIGTERM ended a store as a crash would. A busy copy saves each second, and an idle one every 5 s, and `salvage` takes the TID that all partitions have saved.
- **Fix.** On SIGTERM a store asks the ledger for the last commit, applies the log that far, and saves every copy. It ends after 10 s even if that fails. `down` stops the gateways first, then the stores, then the rest.
- **Options.** `down` could wait until the stores report the last commit as durable, but that would not cover `winnow node` under a service manager.
- **Cost.** A stop takes one save longer, and 0.5 s more if the ledger is gone. `down` kills a store that needs over 5 s.
- **Tests.** `BackupTest.salvageAfterDownHasTheLastCommit`, on real processes, and `SalvageStoriesTest.aStoreThatStopsInOrderHasTheLastCommit`.
