# A mix of collectors stopped reclaiming, and the status did not say why

**Found by** CI, on a slower machine: `RollingUpgradeTest.fromTheLastRelease` waited 120 s for the count of reclaimed objects to rise.

- **How it showed.** With one collector on 0.4.0 and one on this release, the count stood still from the second in which the newer one served. The status said `healthy`. It listed up to 200 open sweeps, a line for each, and no cause.
- **Cause.** [By design](../dropping-cluster-version-4.md#collectors), collectors of two releases do not answer each other. A sweep needs a witness that had no part in its search, and that was always the other collector.
- **Why the test had passed.** It expected reclaiming in the mix, and took any rise of the count for it. The last sweep from before the mix ended within a second of the status turning healthy. Both runs that were watched passed by that one sweep.
- **Fix.** The status names the collectors that run the older release, and gives the open sweeps one line. The manual says that nothing is reclaimed meanwhile.

| option | why not |
| --- | --- |
| Let a collector treat the other release as down | It would witness its own search although another copy serves, which weakens the safety rule. The collectors of 0.4.0 would still wait |
| Call the cluster unhealthy | `upgrade` waits for health before each restart, so it could never end the mix |

**Test.** `fromTheLastRelease` now waits for an orphan that it has just made, which no earlier sweep can take. It makes a mix under each release's ledger, and requires the name in the status, that analysis goes on, and reclaiming once the mix has ended.

**Still open.** Nothing is reclaimed in a mix, and `ReclaimingGoesOnStoriesTest.anOrphanGoesWhileOneCollectorRunsAnotherRelease` is expected to fail. The status's first line went on saying that the promise was being kept, which a review by a model pointed out. It now says that nothing is reclaimed (`MonitoringTest.collectorsOfTwoReleasesDoNotKeepThePromise`).
