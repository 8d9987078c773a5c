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
The replay favours 1,000. The storage takes 32, since a warm process mostly misses single objects that others have rewritten, and each miss pays for the walk. That cost was not measured.

## Commits

One comparison, on four cores of a machine with a load over 200, shared by eight clients and nine nodes; medians of three rounds. Small transactions: 290 a second (284 to 358) with three copies, against 167 (115 to 195) for ZEO with one.
The servers took 7.9 ms of CPU for each, and ZEO's 1.7.

One round on nodes that had just started gave 18 against 222 for one client, and 26 against 117 for a contended BTree. It was not repeated on warm nodes. A contended object stays locked for a conflict's reply, a second prepare and a finish,
two of which go through the log. That is the likely limit, and it is still open.
