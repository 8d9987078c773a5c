# `winnow-zodb trash` listed an item that had just been added

**How we knew.** An independent tester (a model) added two items to a folder while the command walked the site. It listed the first as deleted by the second commit.

**Cause.** The folders were read at the connection's snapshot, and the commits up to the present. An item that a newer commit found in its folder was not in the tree, which is how a deletion looks.

**Fix.** Commits that the snapshot does not show are left out.

**Also.** The list escapes a character that cannot be printed, such as a no-break space, and `restore` did not take the path as it was listed.

**Test.** `test_the_trash_lists_and_restores_what_no_undo_brings_back`.
