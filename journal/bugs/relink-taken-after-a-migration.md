# `relink` was taken between a migration and the site's first start

**How we knew.** An independent tester (a model) linked an object of `unreachable.csv` under the root. The site's next write of the root dropped it, and it was reclaimed.

**Cause.** Only a writable storage declared that bodies hold ids.

**Fix.** `--finish` declares it. A first version did so at the start of the migration. It moved to the end, because [the storage takes that TID for the end](undo-turned-a-serial-back.md).

**Test.** `test_all_is_kept_until_it_is_released_and_no_rescue_harms_it`.
