# Settings that were ignored, or lost in a restore

- **Found by** an independent tester (a model). Ledger members restarted with `--grace 7d` kept a window of 5 s and said nothing. A restore began with the new cluster's window and limit.
- **Cause.** `grace` was read only at the founding. Backups and exports held only objects.
- **Fix: nodes.** Each node reports its `grace` as a counter, and the leader logs each value once. Replay takes the longer window, so an order that is in flight is never undercut. The leader's own value goes into its first batch.
  The status names nodes whose `grace` or `partitions` differs. `up` passes `first-grace`, since its stored value is not a wish of today's operator.
- **Fix: restores.** A backup has them in its catalog, and an export has them in its first record. A line of their own broke a test that reads exports, and would have broken such programs too. The import gives ordinary orders while it is open, so a repeat of an interrupted run gives them too. The limit is stored as the command's text, so new kinds of limit need no new format.
- **The rest of the kind.** A backup forgot `--keep 30d`, so a run without it would delete 23 days. `--authority` was ignored with `--dir`. A role's foreign settings, and `up --memory-mib` on running nodes, are now reported.
- **Options.**
  - Refusing to start turns an edited settings file into an outage of the ledger.
  - Taking the longest setting at all times would undo each `winnow grace` until every node had restarted.
  - Export format 3 failed the test that flips each bit, since 3 is one bit from 2. So the format is 4.
  - A separate file of settings came first, to leave the catalog's format alone. The test that damages every file failed it: a missing one looked like an old backup, and the check passed.
- **What is left.** A value that acted once does not act again after an order; the status then names it. Holds are not restored, since their TIDs mean nothing in the new database. A restore is paused, and says so.
- **Tests.** `ConfiguredGraceStoriesTest` and `KeptSettingsTest`.
