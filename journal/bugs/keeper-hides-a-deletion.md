# The keeper hid a deletion that was made before the release

**How we knew.** An independent tester (a model) deleted a migrated folder before `--release`. The preview showed nothing. After the release it named the release's commit, and the manual's rescue failed with that TID.

**Cause.** [The keeper](migration-lost-what-a-mount-used.md) reaches every migrated object, so the deletion detaches nothing.

**Fix.** `--release` walks the site, and compares it with what the old root reached. It writes each top that the site has cut off to `deleted.csv`, with its class and former parent. It then releases the old garbage in one commit and those tops in another, so the preview has a row for each, for a whole window. The manual's script finds a deletion in the undo log, and does not need the preview.

**Not chosen.** Doing without the keeper would lose what a mounted database refers to. A keeper of only the old garbage would lose such an object once the site deletes it. So a deletion shows in no preview before the release, when it also costs nothing.

**A slip.** At first both commits wrote the keeper, so a mistaken release could not be undone. An independent tester (a model) found that. The second writes only a holder of the deleted tops, which an earlier commit makes.

**Three more.** Another independent tester (a model) showed two, and read the third.

- The list lacked 90 of 100 deleted documents. It took a top to reach what it had reached in the old database, but a BTree empties a bucket before it unlinks it. An object is now listed if the root does not reach it and an old parent no longer names it. A first fix walked on from each top, and a third tester showed that a deleted index then hid the documents again.
- It listed a document that the site moved during the walk. The walk now reads one snapshot, under a hold. What is deleted after that snapshot goes with the first commit, and is not listed.
- If a storage of 0.3.0 dropped the keeper and that was reclaimed, a running newer storage could never write the root again. It now forgets the keeper at the first conflict.

`test_the_release_lists_what_emptied_buckets_held`, `test_a_move_during_the_release_is_not_listed` and `test_the_root_stays_writable_if_the_keeper_has_gone` failed before.

**Cost.** `--release` reads every reachable record once, and needs the migration's work folder. `--without-list` does without both.

**Tests.** `test_the_preview_names_a_deletion_before_the_release`. `test_the_manuals_script_links_a_folder_that_no_undo_brings_back` runs the script's search. `test_the_preview_names_a_deletion_without_a_release` is expected to fail.
