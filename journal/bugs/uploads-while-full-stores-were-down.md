# Uploads were taken while full stores were down

- **Found by** an independent tester (a model).
- **How it showed.** All stores had 25 MiB free, and were stopped together. Meanwhile 60 MB of commits that only create were acknowledged. The stores came back, replayed what fitted, and waited. The root could not be read.
- **Cause.** `DiskRoom` counted only the nodes that were up, and a commit that only creates needs no store.
- **Fix.** While a partition has no serving copy, the leader goes on counting the last reports of the stores that served it last (`AwaitedStores`). A store's next report of its copies replaces the old one.

| option | verdict |
| --- | --- |
| Count every store that is down | One dead store would refuse commits for all |
| Refuse uploads whenever a partition has no copy | It would refuse them on disks with ample room too |

- **Cost.** Space that is added to a stopped store counts only once the store is back.
- **Test.** The story of an outage in `ReplayRoomStoriesTest` failed before, with full disks and with nearly full ones.

## Still open

The reports are only in the leader's memory. A leader that is elected while the stores are down knows nothing of their disks. `aNewLeaderRefusesUploadsWhileFullStoresAreDown` is expected to fail.

`DiskRoom` takes what it admitted over a minute ago to be durable. So in a longer outage, stores that were nearly full are sent more than fits. `aLongOutageOfNearlyFullStoresAdmitsOnlyWhatFits` is expected to fail.
