# A killed `--release` stopped reclaiming for a day

- **Found by** a model, by reading.
- **How it showed.** `winnow-zodb-migrate --release` was killed in its walk, and run again with `--without-list`. That succeeded, and the first run's hold stayed.
- **Cause.** Only the walk ended the hold.
- **Fix.** Every `--release` first ends a hold that is left over.
- **Test.** `test_a_release_ends_the_hold_of_a_killed_one`, which failed without the fix.
