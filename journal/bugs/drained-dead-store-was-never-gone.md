# A dead store that was drained left the status with its bodies

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** `forget-node` advised `drain`, and after the drain gave the same advice. Later the store left the status with no `GONE` row, though its disk held reclaimed bodies.
- **Cause.** The planner took the order to drain for the drain itself.
- **Fix.** A node is drained only if its last heartbeat listed no copy, which the planner already knew for another purpose. `forget-node` asks only that no partition is placed on the node.
- **A second step.** The tester's script still failed, since `forget-node` now worked at once and nobody had said to wipe the disk. `drain` says so if the store is down.
- **Cost.** If the leader changes within seconds of a drained node's stop, the node is listed as gone, and must be forgotten by hand.
- **Test.** `ZoneStoriesTest.aDeadStoreThatIsDrainedStaysInTheStatusUntilItIsForgotten` failed before.
