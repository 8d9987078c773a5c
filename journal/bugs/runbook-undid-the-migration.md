# The runbook led to an undo of the migration

**How we knew.** An independent tester (a model) migrated a database that was one third garbage. `WinnowLargeDetach` fired, the runbook said to undo the commit, and the site lost its root.

**Cause.** One commit both installed the root and detached the garbage. Zope never writes its root again, so the undo met no conflict.

**Fix.** That commit detaches nothing, since [the keeper](migration-lost-what-a-mount-used.md) takes the anchors. A second commit writes the keeper again, so an undo of the first is a conflict.
The garbage is detached by `--release`, which prints its TID. The alert may fire for that commit, but the operator has just asked for it, and undoing it only keeps the garbage.

**Not chosen.** Releasing in many small commits would hide from the alert, but also from the sweep limit.

**Limit.** A migration that 0.3.0 ended can still be undone during its first window.

**Test.** `test_all_is_kept_until_it_is_released_and_no_rescue_harms_it`.
