# The migration's final check replaced a good copy with an old state

**How we knew.** An independent tester (a model) flipped one bit in the length of a transaction that had been copied, and left `Data.fs.index` stale, as SIGTERM does. `--finish` exited with 0, and 10 of 200 orders were left. No release had the final check.

**Cause.** A read-only `FileStorage` ends its scan quietly at damage. The final check took every difference for a fault of the copy, and repaired it from that view.

**Fix.** The command refuses a `FileStorage` that has not reached the file's last transaction. With any kind of source, it also refuses to replace a revision by one with a lower serial. The first check alone would miss an index that is wrong but ends in the right place. The second alone would miss objects that the short view lacks.

**Wrong guess.** We knew that ZODB's iterators end quietly at damage, and assumed that `load` could be trusted.

**Not chosen.** Keeping the newer copy and finishing would end a migration that no second reading had confirmed.

**Cost.** One query of the checklist for each object that differs. The operator must repair the old database before the migration can end.

**Test.** Both cases of `test_an_old_state_does_not_replace_a_good_copy` failed without the fix.

The same tester saw that the final check had weakened `test_kills_packs_and_passing_windows_lose_nothing`, whose six kills all came before the ending. The test kills at each moment until the last commit has landed, and then again until the command succeeds.
