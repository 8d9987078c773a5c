# Searches kept a collector behind the log, and it kept the judge

- **Found by** [the run with two billion objects](../two-billion-objects.md#why-the-burst-failed). An independent tester (a model) read its profiles, and showed each cause small.
- **How it showed.** The verdict on a large detach came 269 s after its walk. Then the judge stood nearly still for seven minutes, on a copy that was behind the log while the other two were current.

| cause | fix | shown small |
| --- | --- | --- |
| Supports were read in the order of what rests on them. Reading ahead expected rising ids, and looked up 128 blocks at nearly every id. That was 38 and 57% of the Java samples on two machines | Supports are sorted. In any order, a row is now in one stretch at most | 2,048 shuffled ids in 1,024 rows took 217,520 look-ups, and now take 3,072 at most |
| A request's first slice was never paced, and the judge sends many short ones | On a copy that is behind, background reading takes a turn before its first row. So does each page of a walk's results | 200 requests at once were answered in 1 ms of simulated time, and now take turns |
| A lane counted as behind only once an answer from the log was cut short | A collector also does if it takes over a second to apply one | The same, with a slow disk |
| A failed step of a sweep was tried again after 100 ms | It rests while its copy is behind, for 10 s at most | 58 retries in 6 s, and now one at most |
| The next copy led only if the first was 10 s behind. The judge does not begin on a copy that is 1 s behind | A collector that stays behind for 10 s counts as slow for a minute, so that the others lead first | A copy that stayed 4 s behind gave no verdict while commits went on |

- **Not shown.** None of this has run on many machines. The simulator charges nothing for computing, so it shows each rule, and not that they suffice. The pacing of a walk's results and the sorting have no test of their own.
- **Fixed later.** [Work goes on while all three copies of a partition are behind](all-copies-behind.md).
- **Also fixed.** When the judge's calls failed, overtaking could warn of the same cause a moment before the judge did. It now keeps silent as soon as the judge's failures repeat. `FailingWorkStoriesTest` showed it.
- **Tests.** `RowsAheadTest` and `BehindTheLogStoriesTest`.
