# The runbook led to an undo of the migration

**How we knew.** An independent tester (a model) migrated a database that was one third garbage. `WinnowLargeDetach` fired, the runbook said to undo the commit, and the site lost its root.

**Cause.** One commit both installed the root and detached the garbage. Zope never writes its root again, so the undo met no conflict.

**Fix.** That commit detaches nothing, since [the keeper](migration-lost-what-a-mount-used.md) takes the anchors. A second commit writes the keeper again, so an undo of the first is a conflict.
The garbage is detached by `--release`, which prints its TID. The alert may fire for that commit, but the operator has just asked for it, and undoing it only keeps the garbage.

**Not chosen.** Releasing in many small commits would hide from the alert, but also from the sweep limit.

**A migration that 0.3.0 ended** has no keeper. So the gateway also refuses any undo that would put the migration's marker back into the root. That is all it knows of ZODB.
The storage could have written the root again at its start, but only at sites whose Python package is upgraded too. Refusing every undo from before the declaration would have refused sound ones.

**Tests.** `test_all_is_kept_until_it_is_released_and_no_rescue_harms_it` and `test_the_end_of_a_migration_without_a_keeper_is_not_undone`.
