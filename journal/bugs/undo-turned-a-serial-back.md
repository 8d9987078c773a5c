# `winnow undo` turned a migrated object's `_p_serial` back

**How we knew.** An independent tester (a model) edited a migrated page and undid the edit. `_p_mtime` went backwards, so HTTP caches would have kept the undone content.

**Cause.** A migrated body ends with its old serial, and the undo writes that body again as it was.

**Fix.** `SiteClient` ignores that serial in a version that is newer than the declaration that bodies hold ids. The declaration follows a migration's last commit, and an import's objects, also in 0.3.0. A migration refuses a cluster that has it already.

**Not chosen.** The gateway should not know ZODB's bodies. A TID that is stored in the keeper would be older than every version after an import. An object that only marks the end would do nothing for sites that 0.3.0 migrated.

**Cost.** One more call in each process. If someone declared before a migration by 0.3.0, that site's unchanged objects show the migration's time.

**Tests.** `test_an_operators_undo_gives_a_migrated_object_a_new_serial` and `test_an_import_keeps_a_migrated_time`.
