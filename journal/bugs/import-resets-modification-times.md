# An import or a restore resets `_p_mtime` (open)

**How we knew.** An independent tester (a model) exported a site and imported it. Every object that had been written in Winnow had the import's time. Migrated objects keep theirs.

**Cause.** The time is the object's version, and an import gives all objects one new version.

**Why it is open.** A restore promises the same ids, references and bodies, and new versions. Those are all that a client can read of an object. The first three are fixed at the vote, before the TID is chosen. So no storage can work out the old TID, unless the database gains a field or gives up a promise.
These options were worked through, and none was built.

| option | why not |
| --- | --- |
| Keep each old version as the new one | It breaks that promise, and `Import.tid`. Stores also know an import's objects by their version |
| Let the export append the time to each body | It changes bodies, and cannot tell a pickle from a piece of a blob |
| Let the storage append the vote's time and the database's name, and use that time in any other database | The time would be near but not equal, and only for later writes. Every body grows, and clients of 0.3.0 would take those bytes for part of the record |
| Give each object a second version that imports keep | This is the whole fix. It is a new feature of the API, the stores' rows, their copying and both export formats |

**Test.** `test_an_import_keeps_the_time_of_a_later_write` is expected to fail.
