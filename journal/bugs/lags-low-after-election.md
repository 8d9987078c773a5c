# A new leader understated the purge and erasure lags

**Found by** independent testers (models), in fault runs: a new leader's first status showed 18 s for 47 s. With all of a partition's stores down, it counted from its election.

**Cause.** Only the leader's memory held where the stores were.

**Fix.** The `Analysed` record, which is written each second, also holds both readings. A new leader uses them for partitions and copies that have not said, and as the least lag for its first 3 s.

**Cost.** For those 3 s the lags include the election, also on an idle cluster.

**Left.** The backup's lag and the age of a detached set in use are not in the record. A store that is down adds no lag, so the figure dipped while a slow store restarted, [until later](lags-low-after-a-restart.md).

**Tests.** `HealthStoriesTest.aNewLeaderThatHasYetToHearOfTheSlowestStoreKnowsItsLags`. The test of silent stores allowed the count to start again, and no longer does.
