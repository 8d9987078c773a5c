# What only a mounted database referred to was reclaimed after a migration

**How we knew.** An independent tester (a model) moved a document into a mounted database, on a site with `pack-gc false`. Its record stayed in the main database. One window after the migration it raised `POSKeyError`.

**Cause.** The last commit dropped the anchors, so all that the main root did not reach became orphans.

**Fix.** The last commit hands the anchors to a keeper, which is the root's last reference. No pickle names it, and the storage adds it to every write of the root. `winnow-zodb-migrate --release` empties it.
Unless `--finish` comes with `--release`, an unreachable object that could not be copied stops the end too.

| option | why not |
| --- | --- |
| Keep only with `pack-gc false` | A bare `Data.fs` and a ZEO client's section do not show that setting |
| Keep only the unreachable objects | An object that both databases refer to would go once the main one dropped it |
| A hold or a pause | A hold lapses, and both stop all other reclaiming |
| A key in the root's mapping | The copy would differ from the original |

**Cost.** There is one more step, and until it is taken no migrated object is reclaimed. The command says so. The storage of 0.3.0 does not know the keeper, and drops it if it writes the root, so the site needs the package that migrated it.

**Test.** `test_all_is_kept_until_it_is_released_and_no_rescue_harms_it`.
