# The count for the sweep limit stopped on a long chain of another commit's orphans

- **Found by** the model that wrote the count, by reading it, and then shown in the simulator.
- **How it showed.** One commit drops a chain of 100 objects, whose far end links into a project, and saves keep the chain in use. Another commit drops the project. The part that the chain
  reaches was not counted, so 203 orphans passed a limit of 150. Likewise two rings of 200 that were being saved passed a limit of 250.
- **Cause.** The count took an object as reachable once it had followed hints for 64 steps, so that a deletion from a live list need not walk the list.
- **Fix.** Only a path to the root counts. After 64 steps, `LongPaths` goes on depth first, and remembers every sixteenth object of a path that gets there. If it finds none, the walk over all referrers decides.
  A path that was read after a commit clears its objects for that commit, whatever is cut later, so the memory needs no invalidation, and one walk serves for all commits before it.
- **A mistake in the first fix.** It compared a path's age with the sweep's horizon, not with the commits that were counted, and dropped its memory when a walk began. A walk that outlasted the window then served nobody else.
  An independent tester (a model) showed it: of one deletion a second from a list of 60,000, with a window of 5 s, about none went in 80 s. Now all 60 go, the slowest 57 s late on an overloaded machine. Before any of this the lag was under 2 s.

| option | verdict, by reasoning |
| --- | --- |
| Ask the operator whenever the walk is undecided | Every deletion from a long list would be a question |
| Count all below an undecided object, as an upper bound | Below a link of a list lies the rest of the list, and through parent pointers the whole graph |
| Stop at the parent that dropped the reference | Sound for a commit with one such parent, but rows do not tell how many it had. It would spare most walks |
| The spread search's chain jumps | They scan the whole index first |
| Remember paths that use references dropped after the horizon, as the short walk does | On a list with steady deletions, such a path is valid for hardly any later commit |

- **What it cost**, until [a survey shortened the walk](count-walked-a-live-list.md). Only where the limit can bind. In each window, a partition with a candidate deep in a live list walks that list, at a round trip a link, in up to four slots at once. Those
  candidates wait for it, and so may other thorough sweeps of that partition; the lag shows it. In the story, 40 deletions from a list of 4,000 on four partitions read 84,000 rows in all. Nothing was timed.
  A walk holds about 10 to 20 bytes a link, and a partition remembers at most 131,072 ids.
- **Tests.** In `SweepQuestionStoriesTest`: `whatHangsFromALongChainOfAnotherCommitsOrphansIsCounted` and `aDetachOfNothingButLongRingsInUseIsCounted`, which failed before, and
  `deletionsFromALongLiveListShareOneWalkToTheRoot` and `aWalkThatOutlastsTheWindowIsSharedToo`. The mutants are `count_far` and `count_remembers_paths`.
