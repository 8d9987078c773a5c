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
