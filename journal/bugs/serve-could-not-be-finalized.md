# `upgrade --finalize` refused a database that `serve` ran

**How we knew.** An independent tester (a model) followed the manual for a small site, and was told to stop the process first. Finalizing needs it to run.

**Cause.** With `--dir`, the command first restarts the nodes that are on another release. That step refuses one process even if it has nothing to restart.

**Fix.** `--finalize` leaves that step out for `serve`. The ledger still refuses while the process runs an older program.

**Test.** `test_serve.py`.
