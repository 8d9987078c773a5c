# A store with a damaged table counted as a sound copy

- **Found by** an independent tester (a model), by reading, and shown in the simulator.
- **How it showed.** A copy whose table had failed a checksum, and which no peer could replace, was opened again and served. The status said healthy, and a move could count it among the three that stay.
- **Cause.** Its peers heard of the damage in answers to their probes, but the leader did not.
- **Fix.** Such a copy reports itself as unchecked, like one that is repairing its bodies.
- **Cost.** If all three tables of a partition are damaged, the cluster is not healthy until a new copy has been made.
- **Test.** `DamageStoriesTest.aDamagedTableThatNoPeerCanReplaceDoesNotCountAsHealthy`.
