# The keeper hides a deletion that is made before the release

This bug is partly open.

**How we knew.** An independent tester (a model) deleted a migrated folder before `--release`. The preview showed nothing. After the release it named the release's commit, and the manual's rescue failed with that TID.

**Cause.** [The keeper](migration-lost-what-a-mount-used.md) reaches every migrated object, so the deletion detaches nothing.

**What is fixed.** The manual's script finds the deletion in the undo log, and does not need the preview. The manual said that nothing is wrong if the release raises an alert. It says instead that the release also detaches what the site has deleted.

**What is open.** No preview or alert shows the deletion itself, and `--release` does not list such deletions. Once the deletion is a window old, nothing lists the folder's oid, although the folder is kept until a window after the release. Nothing reachable is lost.

**Options.** `--release` could walk from the root, and list what was reachable at the migration's end and is not any more. That was not built. Doing without the keeper would lose what a mounted database refers to.

**Tests.** `test_the_preview_names_a_deletion_before_the_release` is expected to fail. `test_the_manuals_script_links_a_folder_that_no_undo_brings_back` runs the script's search.
