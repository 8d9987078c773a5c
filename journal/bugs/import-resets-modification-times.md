# An import or a restore reset `_p_mtime`

**How we knew.** An independent tester (a model) exported a site and imported it. Every object that had been written in Winnow had the import's time. Migrated objects kept theirs.

**Cause.** The time is the object's version, and an import gives all objects one new version.

**Fix.** An imported version also has an original version: the TID that wrote it in the first database. It lies in the object's header, so it moves to new copies, stays with a replaced version, and goes with the object.
Exports, salvage and backups carry it on, and reads give it. The storage treats such an object as migrated, with that time. Backups have always held each version, so those of earlier releases restore the times too.

**The fix caused three bugs,** which an independent tester (a model) found.

- Exports had the new format before an upgrade was finalized, so 0.3.0 could not read them after going back. They now have format 4 until then, as does a salvage of such stores.
- `loadBefore` found nothing just after an imported object's serial, which is older than its version. What an import or a migration brought now holds from its serial on.
- An operator's undo writes a migrated body again, and after an import its old serial counts again. So the keeper noted the migration's end, and a later original version won. But after one import that keeps no original versions, all objects have a later one, and the next restore reset every migrated time. That part was taken out.
  The missing fact was whether an original version comes from such an import, and the keeper has it: that import gives the keeper the same version as all others. So the old serial counts unless the original version is later than the migration's end and differs from the keeper's. The end is the keeper's own version, which a release notes in the body before it writes it.
  A database that 0.4.0 released has no such note, so there the end is the release. One that 0.3.0 migrated has no keeper, and nothing else in it tells the two apart. There the migrated time still wins.

**Cost.** Once the upgrade is finalized, exports have format 7, which 0.3.0 cannot import. An imported header grows by up to 8 bytes. From cluster version 5 on, a backup's bases have format 4.

**What cannot be mended.** An earlier release's export has no versions, and no row of cluster version 4 has room for one.

| option | why not |
| --- | --- |
| Keep each old version as the new one | A restore promises new versions. Stores also know an import's objects, and what a returning copy lacks, by their versions |
| Let the export append the time to each body | It changes bodies, and cannot tell a pickle from a piece of a blob |
| Let the storage append the vote's time | The time would be near but not equal, and only for later writes. Clients of 0.3.0 would take those bytes for part of the record |
| Rows of their own for the original versions | Each read would need another row, and the purge and the copying would each need to know them |
| A new kind of record in exports | It was built first. Giving the object's record the field took less code |

**Tests.** `test_imports_and_restores_keep_every_time` replaces a strict expected failure. `CarriedStatesTest` checks both exports, salvage and a backup. `originalVersionsOutlastWritesRestartsAndNewCopies` checks each copy, and was seen to fail when a new copy dropped an old version's. `test_a_second_import_keeps_a_migrated_time_and_that_of_an_undo` and `anExportHasTheOldFormatUntilTheUpgradeIsFinalized` cover the later bugs, and the oracle checks every simulated export.
