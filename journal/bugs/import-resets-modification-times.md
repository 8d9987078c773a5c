# An import or a restore resets `_p_mtime` (open)

**How we knew.** An independent tester (a model) exported a site and imported it. Every object that had been written in Winnow had the import's time. Migrated objects keep theirs.

**Cause.** The time is the object's version, and an import gives all objects one new version.

**Why it is open.** The storage cannot put the TID into the body, since the TID is chosen after the vote. The vote's time would be a little different, and would change the form of every body.
A whole fix makes exports and backups carry versions, and stores keep them beside the new ones. That changes three formats, and was not tried.

**Test.** `test_an_import_keeps_the_time_of_a_later_write` is expected to fail.
