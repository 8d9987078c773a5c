# The leader's list of sets in use slowed commits

- **Found by** the benchmark, which compared `78fe87b5` with `fd991a4`. Our own fix for short detaches had caused it.
- **How it showed.** At 4,000 commits/s, commit p99 was 281 to 2,031 ms before any large detach, against 13 to 14 ms. With the collector paused it was as before.
- **Cause**, from a profile of the leader in a smaller run. Each collector's report copied all 4,096 sets, and each sighting searched them, on the loop that decides commits. Collectors send a report for each sample that is back, all at the same step of the floor.
- **Fix.** `SetsInUse` finds a set by its objects, so a report costs only what it names.
- **Wrong guesses.** The gateways' more frequent probes, and the confirmed answer to `GetTerms`. A run on a crowded machine could not tell old from new: both had a p99 of 175 ms.
- **Test.** None: the simulator does not charge for CPU. `InUseStoriesTest` holds the behaviour, and the comparison in [cost-of-the-fixes.md](../cost-of-the-fixes.md) shows the cost.
