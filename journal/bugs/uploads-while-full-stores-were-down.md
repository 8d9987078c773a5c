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

## Elections and long outages

That fix left three gaps, each of which let in more than the disks held.

- A leader that was elected while the stores were down knew nothing of their disks.
- `DiskRoom` took what it had admitted over a minute ago to be durable.
- Every new leader admitted commits of any size for its first quarter of a second. We found this one by reading.

All three took "not known" for "there is room". A commit is now refused if it writes a partition of which no store has reported a copy that the leader's count reaches back to. That count covers a minute, and only this term.

| option | verdict |
| --- | --- |
| Log the disks' room | It would not work during an upgrade, and the count of admitted bytes would have to be logged too |
| Keep the count for the whole outage | It charges every commit to every store, so one partition's outage would in time refuse all commits |
| Every commit waits for the first reports | Tried. `readsAndCommitsGoOnAsSoonAsThereIsANewLeader` failed. So the first 128 KiB of a term need no report, if the log says that a store is up |

- **Cost.** Uploads to a partition whose stores are all down are refused after a minute or an election, however much room the disks have. After an election, commits beyond the first 128 KiB wait for a store's next heartbeat.
- **Tests.** `aNewLeaderRefusesUploadsWhileFullStoresAreDown`, `aLongOutageOfNearlyFullStoresAdmitsOnlyWhatFits` and `aNewLeaderTakesNoUploadBeforeItHasHeardOfTheDisks` failed before.
