# Migrating a ZODB database

No existing site could adopt the storage: `zodbconvert` copies one transaction at a time, and in a packed database most transactions refer to objects that come later. Winnow refuses those.
The options below were weighed by reading; only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| The way in | Ordinary commits. An object that is referred to early is created empty | An import that stays open for later passes is faster. It needs the cluster's secret and Java beside Zope, and cannot be read back until it ends, so verifying would be downtime |
| What keeps a half-copied graph | A chain of anchors from the root, one for each commit | A pause can be resumed, and a hold lapses. A reclaimed id is gone for good, so either mistake would cost the whole migration. With anchors, old garbage also gets a whole window from the end |
| Modification times | The old serial follows the record in the body | A stored version below the window's floor would touch snapshots, pruning and backups |
| Telling an old serial from a TID's | Each microsecond has 72 serials, and a TID uses one. An old serial that is that one moves by 14 ns | Comparing with the time of the end fails if the two clocks differ. Looking every serial up costs other databases a read |
| Oids below 65,536 | A request id that begins with `own-ids/` may create them | Allowing it always would stop refusing an id that was never handed out |
| Progress, and the walk from the root | SQLite, saved after each commit. Every commit rewrites the root, which fences a killed run | Sets in memory grow. So does FileStorage's index, which is why the file is read through its iterator |
| Old revisions | One pass notes each object's newest, and a second copies those | Copying all would keep them for a window: 1,043,971 revisions against 96,987 objects in the site below |
| Dangling references | The empty object stays, and reads as `POSKeyError` | A lost body reads as `UNAVAILABLE`, and marks the cluster at risk |

Testers then showed that the end needs [an independent check](bugs/migration-checked-itself.md), and that the anchors must [outlast it](bugs/migration-lost-what-a-mount-used.md). The run below is from before those changes.

## Wrong guesses and traps

- Raising the counter of ids was expected to be enough. The first run was refused at oid 1.
- `FileIterator` stops at damage with only a log line. So the command finds the last transaction from the file's end, and insists on reaching it.
- A first version noticed a restored database only while its last transaction was older. Now the last one that was read must still be there, or a packed one in its place.
- `yield from` over RelStorage's iterator crashed Python 3.11.7 with a segmentation fault. A `for` loop does not.

## A Plone site

One run, by a model that followed [the guide](../docs/zodb.md#from-datafs-to-the-first-reclaimed-folder), with the package installed from a local git URL. Plone 6.2.4, after 2,933 scripted editorial actions: an unpacked `Data.fs` of 929 MiB, and 131 MiB of blobs.
Eleven nodes, Plone and the command shared six cores with other work, on a machine with a load of about 80.

| step | result |
| --- | --- |
| The first run, while 40 files were uploaded over HTTP | 87 s, 31 s of it the command's CPU; 74 MiB at most. 69,361 objects reachable, and 27,964 not |
| `--finish` with Plone running; and stopped | refused; 1.6 s |
| The catalog's 870 items and 242 downloads, before and after | the same |
| `unreachable.csv` against what ZODB's pack removed from the old file | the same oids |
| 150 files of 1 MB added, deleted, and undone in Zope's form | the same downloads |
| Deleted again, with a migrated section of 237 items; the window cut from 3 days to 5 s | the three stores went from 1,116 MiB to 415 within about 4 s, and to 390 |
| ZODB's pack of all 103,024 records from before that, against what Winnow kept | the same 65,035 |
| The 50,177 of those that were not written since | every `_p_mtime` the same; 434 serials moved |

The command is one Python thread, and copied about 2,500 objects a second there. That suits millions of objects, not billions.
