# A build has one owner

**The problem.** The leader, the first collector and the coordinator could each cancel a build, each on a timer of its own. None knew what the others knew, so [ordinary faults threw builds away](bugs/builds-began-again.md).

## The design

- `ClaimBuild` in the log names the owner. Of the claims that count the same number of takeovers, the first wins, so a late or repeated one changes nothing.
- `BuildOwnership` has the states of one collector's turn: owned, and then moved, ended or lost. The owner asks the ledger every second, and again before it finishes the copies, ends the build or releases the checkpoints.
- Silence leads to a takeover. The deputy with the newest report goes on. If nobody has a report, the first collector starts from the first slice under the same marker, since `Begin` and `Add` are harmless to repeat.
- An owner whose disk stalls or fills hands the build over. One that cannot reach the ledger stops reporting, so that its deputy tries.
- A new marker names the one that it replaces, and the leader refuses it if another stands.
- The leader leaves a build alone until its owner has logged that the copies are written. After that, holders that all say that they have no copy are evidence of a loss.
- The same record gives the flood of supports to one owner.

| option | why not |
| --- | --- |
| Longer timers | Each is too short for some number of partitions |
| Replacing a deputy with nothing in the log | A former deputy's old report does not know of the flood, and two floods can form a cycle of supports |
| Reporting to every collector | A report lists all receivers, and goes out every second |
| The owner notices the loss of written copies | To a caller, a refusal and silence look alike. Only heartbeats say that a node has no copy |

None of those was built.

## Costs

A build logs two small records, and one or two more for each takeover. Its owner makes two calls a second to the leader.
A build whose work is lost with its owner and deputy is first tried once more under its old marker.

## What is left

- Below cluster version 5 the log names no owner. A build then keeps its first deputy, and one that nobody speaks for gets a new marker. The leader takes the copies for written once it has seen one pass the marker.
- An audit that does nothing but fail for ten minutes still ends the attempt. So does a store partition with no answering copy for three minutes.
- A copy still gives up a session after 20 s of silence, and a successor sorts the window again.
- A silent collector costs a minute in each phase that meets it. A [slow one](bugs/waiting-for-the-slowest-machine.md) is waited for.
- Two failed audits [start every window again](bugs/failed-build-restarted-windows.md).
