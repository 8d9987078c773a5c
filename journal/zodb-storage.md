# The ZODB storage

A trial storage had run Plone, but its commits were not atomic beside another resource, and a cold page made over 2,000 reads. Prepare, commit metadata and `fetch` were built for this one.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which interface | `IMVCCStorage`: an instance for each connection | ZODB's adapter for plain storages loads through `loadBefore`, which must also say when each version ended: a second call for each load |
| Invalidations | Each transaction begins by asking the feed | A thread that follows the feed saves that call, but a request could miss what another process has just acknowledged, and the thread dies in a fork. Asking costs a warm Plone page 3 calls, of 4 to 8 ms together |
| The shared cache | Takes a record only if its id is not among those that the reader's view has seen change | That set exists anyway, for invalidation, so no log of recent commits is needed |
| Blobs | Attachments. Up to 1 MiB a transaction go with it, and the rest ahead of it, kept in use until the end | All inside: they pass through the log twice, and meet the size limit. All ahead: a commit for each thumbnail |
| Undo | Built by the client, from reads before the commit, after it and now | `/v1/undo` needs the operator's token, is no part of a two-phase commit, and cannot merge a BTree that has changed since |
| An undone creation | Left to the collector | FileStorage erases it at once, which would break a link that a later commit made. Three of ZODB's tests are skipped for this |
| References into other databases | Refused | Counting them needs several databases under one root |

## Traps found by reading, before any test

- ZODB polls for invalidations at the end of `commit()`. An error there looks like the commit's own, and Zope might run the request again. So a poll never raises: it drops the connection's cache, and the next load asks again.
- The first draft put a commit's own records into the shared cache at once. A forced recovery could lose that commit before the feed had shown it, and they would have stayed. They now enter once the feed confirms them. No test forces a recovery under the storage.
- ZODB creates a root where it finds none. On another application's cluster that would orphan everything, so the storage refuses to open there.
- `zc.zlibstorage` passes `new_instance` on to the storage that it wraps, so connections would bypass it. It is refused.

## A cold page

The front page of a Plone 6.2.4 site of 79 items, for an anonymous visitor, with templates compiled and both caches emptied. Three runs each gave the same counts, to within one call.

| `referents` | the missing object alone: calls (MB) | with its parent, less the cached siblings |
| --- | --- | --- |
| 0 | 2,022 (0.6) | |
| 8 | 327 (0.9) | 295 (1.1) |
| **32** | 289 (1.7) | **259 (1.7)** |
| 128 | 1,114 (1.8) | 228 (1.9) |
| 512 | 278 (2.0) | not run |

More referents were expected to help steadily. At 128 they did not, [as a replay also found](reads-at-a-known-tid.md#measured), and asking for the parent removed that.
The replay favours 1,000. The storage first took 32, since a warm process mostly misses single objects that others have rewritten, and each miss pays for the walk. That cost was not measured.

That missed the target of 200. On a migrated site of 633 items, with the number fixed, one run each:

| `referents` | front page: calls (MB) | a folder | a search |
| --- | --- | --- | --- |
| 32 | 299 (3.0) | 133 (2.0) | 406 (4.5) |
| 128 | 253 (3.3) | 69 (2.2) | 318 (5.3) |
| **1,000** | **164 (5.4)** | 94 (4.3) | 315 (7.2) |

The cache can tell the two cases apart, since it keeps a rewritten object's old version. So a load now asks for 1,000, and for 32 only then or if the cache is nearly full.

## Commits

One comparison, on four cores of a machine with a load over 200, shared by eight clients and nine nodes; medians of three rounds. Small transactions: 290 a second (284 to 358) with three copies, against 167 (115 to 195) for ZEO with one.
The servers took 7.9 ms of CPU for each, and ZEO's 1.7.

One round on nodes that had just started gave 18 against 222 for one client, and 26 against 117 for a contended BTree.

After its vote, the storage asked for the cluster's history, with its locks held. The prepare's reply now has it, so a small transaction makes three calls in place of four. That gain was not timed alone.
Then, on six cores shared with other work under a load of about 100, with the storages taking turns; medians and ranges of three rounds of 4 s:

| 8 clients | Winnow, 3 copies | RelStorage 4.3, PostgreSQL 15 | ZEO 6.3 |
| --- | --- | --- | --- |
| Small transactions a second | 273 (190 to 399) | 157 (106 to 230) | 210 (159 to 278) |
| The servers' CPU for each | 10.8 ms | 5.9 ms | 1.6 ms |
| One contended BTree | 51 (48 to 52) | 76 (74 to 88) | 149 (146 to 224) |

**Both targets are missed**: twice the better peer, and level with it. Nodes warm up for minutes: the same ones had given 118 and 27 just after their start.

Small transactions are bound by the servers' CPU. A contended object is bound by the steps that pass, one after another, while it is locked:

| step | waits for |
| --- | --- |
| The locks are given, and the ledger confirms that the request has not committed | the log |
| The gateway validates again | stores |
| The ledger confirms the same once more | the log |
| The gateway reads the conflicting objects | the ledger and stores |
| The client merges, and prepares again | the log |
| The client finishes, which frees the locks | nothing |

The third step tells nothing if a version had already been replaced at the first. Without it, a conflict's reply took 1.3 to 1.5 times as long as a plain commit, against 2.4 to 2.6.
That trial passed 200 seeds and the stories of prepare. It is not in, because the whole hunt for mutants was not run on it. It saves one round of three, so it would not reach ZEO, which merges in its server and waits for one fsync.

## ZODB's tests that are skipped

All 13 were read, and run once with their skips removed. Eleven failed, and each of those asks for something that the storage does differently on purpose.

| tests | why | what tests the same ground |
| --- | --- | --- |
| `testPackAllRevisions`, `testPackUndoLog`, `testTransactionalUndoAfterPack` | They expect `pack` to remove revisions at once. Only the window's end does | `test_the_past_ends_with_the_window_but_an_old_version_in_use_does_not` |
| `testPackJustOldRevisions`, `testPackOnlyOneObject` | The same, and they first commit a reference to an object that is not yet stored | The same |
| `testSimpleTransactionalUndo`, `testCreationUndoneGetTid`, `testUndoCreationBranch1` | They expect an undone creation to vanish at once | `test_an_undone_creation_is_reclaimed_unless_it_was_linked_since` |
| `testPackWithMultiDatabaseReferences` | It stores a reference into another database | |
| `testLoadBeforeConsecutiveTids` | It chooses its own TIDs | ZODB's other tests of `loadBefore` |
| `testLen` | It wants 0 for a new database, where Winnow has a root, and counts unreachable objects | |
| `testTransactionalUndoIterator` | It passed, but does nothing without an `iterator` | |
| `test_race_external_invalidate_vs_disconnect` | It passed. ZODB too leaves it out as long, and `$ZODB_LONG` runs it | ZODB's other race tests |
