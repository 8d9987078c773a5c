# The keeper hid a deletion that was made before the release

**How we knew.** An independent tester (a model) deleted a migrated folder before `--release`. The preview showed nothing. After the release it named the release's commit, and the manual's rescue failed with that TID.

**Cause.** [The keeper](migration-lost-what-a-mount-used.md) reaches every migrated object, so the deletion detaches nothing.

**Fix.** `--release` walks the site, and compares it with what the old root reached. It writes each top that the site has cut off to `deleted.csv`, with its class and former parent. It then releases the old garbage in one commit and those tops in another, so the preview has a row for each, for a whole window. The manual's script finds a deletion in the undo log, and does not need the preview.

**Not chosen.** Doing without the keeper would lose what a mounted database refers to. A keeper of only the old garbage would lose such an object once the site deletes it. So a deletion shows in no preview before the release, when it also costs nothing.

**A slip.** At first both commits wrote the keeper, so a mistaken release could not be undone. An independent tester (a model) found that. The second writes only a holder of the deleted tops, which an earlier commit makes.

**Cost.** `--release` reads every reachable record once, and needs the migration's work folder. `--without-list` does without both.

**Tests.** `test_the_preview_names_a_deletion_before_the_release`. `test_the_manuals_script_links_a_folder_that_no_undo_brings_back` runs the script's search.
