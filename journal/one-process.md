# A whole database in one process

A Plone agency, played by an independent tester (a model), refused Winnow for small sites. The smallest cluster was four JVMs, with 1,022 MiB and 16% of a core while nothing happened. PostgreSQL had 151 MiB.

## The design

| option | for | against |
| --- | --- | --- |
| A second, simple engine: one file and a local mark and sweep | The least memory and CPU | A second implementation of every promise, and no way to grow |
| The four roles joined by queues, with a plain file for the log | No sockets, no Ratis | Code paths that no cluster runs, and a migration in order to grow |
| **The same four nodes in one JVM,** in their own folders, on loopback | Nothing new in the data path. Growing is `winnow up` | It keeps every timer of a cluster |

Only the third was built. Three things had silently belonged to the process and not to the node:

- **The heap.** Some twenty buffers take a share of it. Each node now plans with a quarter.
- **The version in which data is written.** It is a static, since every codec needs it. If the gateway heard of a finalization first, the store would write the new forms into a folder that an old program still takes for its own. So all four folders are labelled before any is written.
- **The order of stopping.** Shutdown hooks run at once, and the ledger could retire before the store had fetched the last commits. They now run in the reverse order of the start.

## The idle site

The target is one process, 300 MiB and 1% of a core. These were measured side by side for a minute, on four crowded cores, with the threads' own CPU counters. The first three are empty databases, three minutes old.

| | CPU | wake-ups a second | resident |
| --- | --- | --- | --- |
| One process | 13.5% | 733 | 252 MiB |
| With the C1 compiler only | 13.2% | 714 | 223 MiB |
| And with the timers on one grid | 5.5% | 303 | 226 MiB |
| The same, five minutes after the Plone run below | 5.0% | 306 | 469 MiB |

CPU was the worst gap. No task stands out: a wake-up costs about 180 µs here, with cold caches, whatever it is for. Most belong to the ten ticks a second, each of which is fsynced and handed through a dozen threads, and to the four nodes' heartbeats.
Slowing each of some fifty timers while the database is idle would have put a special case into each. Instead, a timer of 50 ms or more may ring at the next third of a second, unless its loop wakes earlier. Late timers are something that all this code must bear anyway. Only `SlowMachine`, which measures lateness, had to be told.

**Both targets are missed once a site has been used.**

- 1% allows about 55 wake-ups a second. A grid of a second would still leave 100, and a tick may count for only 500 ms, so windows would double. It takes a log that stops ticking, and nodes that need no heartbeats from their own process.
- After use, about 140 MiB are in the C library's arenas, where RocksDB's caches live, and those never shrink. The heap does, to 84 MiB, after a peak of 1,452 MiB for the whole process.
- What C1 costs under load was not measured. `WINNOW_NODE_OPTS=-XX:TieredStopAtLevel=4` brings C2 back.

## A Plone site, in and out

One run, by a model, with Plone 6.2.4. The site had 1,407 scripted editorial actions and then 9,500 pages of 400 words. Plone, Winnow and a test suite shared four cores on a machine with a load above 100, so the times are several times too long. CPU is the client's.

| step | result |
| --- | --- |
| The first migration run, while an editor adds a page every 3 s | 420,000 objects from 1.3 GB of records; 599 s, 135 s of CPU. The whole comparison took 109 s |
| A second run | 45 s |
| `--finish`, until "has ended" | **19 s**. 13 s of it compared 12,738 objects, nearly all of them referents of the 745 that had changed. Those are now skipped unless they dangle |
| 10,164 items and 157 blobs: paths, oids, modification times, texts and contents | the same in both databases |
| Clear and rebuild the catalog | one commit of 171,805 objects; 519 s |
| Delete 25 folders of 100 pages | one commit of 101,173 objects; 198 s |
| Ten later edits, and then `winnow-zodb trash` | lists the 25 folders; 12 s with Zope's start |
| `winnow-zodb restore` of one | 100 items; 52 s, 19 s of CPU |
| The window cut from 3 days to 5 s | 230,468 objects reclaimed, with the old catalog. The store's folder went from 444 MiB to 349 in 11 s, and to 256 in 93 s. The window was back at 3 days for about 15 s of that |
| `zodbconvert`, with only the application's token | 43 s, for a `Data.fs` of 191 MiB and 36 MiB of blobs |
| Plone on that `Data.fs` | The same 7,750 items as in Winnow, all in the catalog. It serves the restored folder over HTTP |
