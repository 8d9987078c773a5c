# The short cut-over missed objects that had gone back to older states

**How we knew.** An independent tester (a model) put an older copy of a RelStorage without history in its place between two runs, as a restore or a failover to a lagging replica does, and committed once more. `--finish` exited with 0, and the cluster held a change that the site no longer had. The whole comparison refuses that.

**Cause.** The check asked the table of current objects only for rows that were newer than the last run. Without history, no missing transaction gives a restore away either.
A `Data.fs` had a gap of the same kind. Its identity was its inode, which a second pack can take again, and a new record can then lie at the old one's place. Only the rounds would have seen that change.

**Fix.** RelStorage's oids and serials are saved and compared in full, as a `Data.fs` index is, from the snapshot that `load` reads. That costs one scan of the table and 16 bytes an object. A `Data.fs` must also still have the same transaction end at the same place.

**Also.** The stamp of a blob that a pack had removed was kept for good. It made each later run fail that object, and so made `--finish` compare everything.

**Tests.** The last three in `test_short_finish.py`.
