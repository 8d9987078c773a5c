# The count for the sweep limit stopped on a long chain of another commit's orphans

- **Found by** the model that wrote the count, by reading it, and then shown in the simulator.
- **How it showed.** One commit drops a chain of 100 objects, whose far end links into a project, and saves keep the chain in use. Another commit drops the project. The part that the chain
  reaches was not counted, so 203 orphans passed a limit of 150. Likewise two rings of 200 that were being saved passed a limit of 250.
- **Cause.** The count took an object as reachable once it had followed hints for 64 steps, so that a deletion from a live list need not walk the list.
- **Fix.** Only a path to the root counts. After 64 steps, `LongPaths` goes on depth first, and remembers every sixteenth object of a path that gets there. If it finds none, the walk over all referrers decides.
  A path that was read after a commit clears its objects for that commit, whatever is cut later, and commits are counted a window late. So the memory needs no invalidation, and one walk serves for a window.

| option | verdict, by reasoning |
| --- | --- |
| Ask the operator whenever the walk is undecided | Every deletion from a long list would be a question |
| Count all below an undecided object, as an upper bound | Below a link of a list lies the rest of the list, and through parent pointers the whole graph |
| Stop at the parent that dropped the reference | Sound for a commit with one such parent, but rows do not tell how many it had. It would spare most walks |
| The spread search's chain jumps | They scan the whole index first |
| Remember paths that use references dropped after the horizon, as the short walk does | On a list with steady deletions, such a path is valid for hardly any later commit |

- **What it costs.** Only where the limit can bind. In each window, a partition with a candidate deep in a live list walks that list, at a round trip a link, in up to four slots at once. Those
  candidates wait for it, and so may other thorough sweeps of that partition; the lag shows it. In the story, 40 deletions from a list of 4,000 on four partitions read 84,000 rows in all. Nothing was timed.
  A walk holds about 10 to 20 bytes a link, and a partition remembers at most 262,144 ids.
- **Tests.** In `SweepQuestionStoriesTest`: `whatHangsFromALongChainOfAnotherCommitsOrphansIsCounted` and `aDetachOfNothingButLongRingsInUseIsCounted`, which failed before, and
  `deletionsFromALongLiveListShareOneWalkToTheRoot`. The mutants are `count_far` and `count_remembers_paths`.
