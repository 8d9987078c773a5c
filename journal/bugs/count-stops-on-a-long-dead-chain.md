# Open: the count for the sweep limit stops on a long chain of another commit's orphans

- **Found by** the model that wrote the count, by reading it, and then shown in the simulator.
- **How it shows.** One commit drops a chain of 100 objects, whose far end links into a project, and saves keep the chain in use. Another commit drops the project. The part that the chain
  reaches is not counted, so 203 orphans pass a limit of 150.
- **Cause.** The count takes an object as reachable once it has followed hints for 64 steps.
- **Why it is open.** Without that bound, each deletion from the middle of a live list would walk the list, at a round trip a link, wherever the limit can bind. Remembering proven paths would
  still cost each partition one such walk in every window. A fix probably needs the chain jumps of the spread search.
- **Test.** `SweepQuestionStoriesTest.whatHangsFromALongChainOfAnotherCommitsOrphansIsCounted`, which is expected to fail.
