# A busy owner lost its build

**Found by** [the second run on 64 machines](../where-the-time-goes.md#the-second-run), with no fault.

The first build of 200 million objects changed its owner five times, and took 369 s. In the run before it had one owner, and took 237 s. Each new owner began the audit's mark again.

**Cause.** The owners' machines had no idle time, and their collectors often got only 0.1 to 0.3 of the core. A deputy took over after 5 s without a report, unless somebody claimed the build within 2 s.
It could not tell a busy owner from a dead one, because it did not know who the owner was. The ledger had heard every one of those owners all along.
By our reading, an owner also made more such deputies: it chose another whenever an answer took 2 s, and the one before then heard nothing.

**Fix.** The claim in the log now tells its collector. A deputy asks that one, and waits up to 35 s for as long as the ledger takes it to be up. Meanwhile it renews the copies' sessions, which last 20 s.
A dead or paused owner is replaced as soon as before. This replaces the longer silence that applied only to the audit.

| option | verdict |
| --- | --- |
| A longer silence for all | A dead owner would outlast the copies' sessions, and the whole build would be lost |
| A lease that the owner renews in the log | Our first plan. The renewals would come from the same busy thread |
| A new field in the claim | Not readable by 0.4.0. The claim's name was random anyway, so its upper half is now a hash of the collector's name |

**Tests.** `BuildFaultStoriesTest.aBusyOwnerKeepsItsBuild`, whose two cases failed before. An older story expected a takeover after 14 s of such silence. It now has 49 s, and checks the same.
