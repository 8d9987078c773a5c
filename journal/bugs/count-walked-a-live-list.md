# Under a sweep limit, an orphan waited for walks of a long live list

- **Found by** an independent tester (a model), after [our own fix](count-stops-on-a-long-dead-chain.md) made the count follow every path to the root.
- **How it showed.** An orphan that referred deep into a live list went 57 s late, where it had taken 3 s. A million links would miss the ten minutes.
- **Cause.** Three walks took a round trip a link: the count's path to the root, the climb from the orphan's referent, and the lowering of that path. An orphan also waited for the last two if a live candidate of its commit hung from the list.
- **Fix.** After 4,096 steps the count's walk starts a `RootSurvey`, which joins [shortcuts](../sifts.md) from the root down. Each shortcut is a true path that was read after the commit, so the proof is as strict as the walk's.
  The result goes to the partitions that hold the samples, so one survey ends the walks of all. While it counts, a long climb asks for that proof, and lowers nothing if it gets one. Such a candidate is lowered later, by a job of its own.

| option | built | why, or why not |
| --- | --- | --- |
| Sift from the referent, as without a limit | no | Three floods of the list for every sweep, and the count still needs its path |
| Keep the survey's result at its coordinator | no | Surveys take turns, so each partition would wait for all the others' |
| Let the survey follow all referrers | no | With parent pointers, its walks would spread sideways and be given up. It follows two, since a deleted link is often the first |
| Ask for the proof in a tangle too | tried | In a dead history of 1.3M objects the survey took over a minute on busy cores, before the sift's own. The walk now gives up if it forks more than once in 16 steps |
| Use the proof for every referent | tried | In a git-like history, eight live referents in a row used up the climbs, and dead ones were left to their release. Once a climb has found a dead referent, the sweep sifts |

- **Measured** on real processes, once, with a list of 400,000 links in 16 partitions on three busy cores: the orphan that refers to its end went 11 s after its window, one that is counted with a live candidate 9 s, and the last of 20 deletions 11 s.
- **What it costs.** A survey scans the index and reads about each object that has referents. A long climb in a plain dead chain or ring now makes 4,096 more round trips and a survey before it sifts or jumps, once for a commit.
  Where the root's path leaves the two likeliest referrers, the survey misses what lies below, and the walk goes on a link at a time.
- **Not run at size.** There are at most 262,144 samples, and fewer walks go at once as they grow sparser. By arithmetic, with four billion objects that have referents, 16 go at once, and a million links take about a quarter of the round trips that they took.
- **Tests.** In `SlowShapesTest`: `anOrphanThatRefersDeepIntoALiveListUnderASweepLimit`, `anOrphanThatIsCountedWithLiveCandidates` and `deletionsFromALiveListUnderASweepLimit`, which failed before.
