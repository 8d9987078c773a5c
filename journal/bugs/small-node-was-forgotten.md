# After an election, a small node that is down no longer lowers the limits

- **Found by** an independent tester (a model). A commit of 32 MB was too large for a node of 256 MiB. It was taken while that node was down and the leader had restarted. In three runs the node then applied it and lived.
- **Cause.** `SmallestHeap` is only in the leader's memory, and only nodes that are up feed it.
- **Still open.** The heap must be in the log, best beside the node in the topology. Assuming the least heap for a node that has not reported was rejected: any node that is down during an election would stop large commits.
- **Test.** `PartStoriesTest.theSmallestHeapStillCountsWhileItsNodeIsDownAcrossAnElection` is expected to fail.
