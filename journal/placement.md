# Placement as a pure function, with no record of moves

**Problem.** Copies must be spread over racks and nodes, replaced when a node stays dead, and moved when nodes are added
or drained, and a change of leader must not strand a move halfway.

**Options.** Consistent hashing needs no state, but gives no control over racks or pace, and is uneven with few partitions
on each node. A queue of move records gives control, but has to be resumed, cancelled and reconciled with what nodes
report. We built neither.

**Choice.** The topology is the only state. A partition with four copies is being moved, and the last is the newcomer.
Four times a second the leader computes the next topology from the last one and the heartbeats: it finishes a move when
the three copies that will stay are caught up, and starts others where a node has room for an arrival. Which copy leaves
is decided when it leaves, so a move that began for evenness also serves if a node dies meanwhile. A new leader needs no
recovery.

**Result.** Growing from 8 to 16 nodes on 4 racks with 64 partitions, or losing one of 9, ends with every node within one
copy of even and no two copies on a rack (`PlannerTest`).

**Limit.** It counts copies, not bytes or load. That holds up only because blocks hash evenly.

**It cost the leader more than we thought.** Message counts had said that the leader's work did not grow with the fleet. Timing its
loop in the seeded world said otherwise: at 4,000 commits/s it was busy for 563 ms in 2 s with 128 storage nodes, and 863 ms with
1,940, of which 487 ms were tasks of about 15 ms, each of which holds up every commit. They were these rounds. A round that
changes nothing, and asks about no copy's progress, now stands until a node changes; and the roster is a hash table. The large
fleet then took 497 ms. These are single runs on a crowded machine, with Raft and sockets left out.

## One rule for giving up a copy

A partition had at most four holders. To make room for a second newcomer, something had to go early: a dead holder, or a newcomer that was itself drained. Each
exception had its own condition. One [lost data](bugs/drain-dropped-the-last-copy.md) and one [deadlocked](bugs/two-drains-never-ended.md).

| option | verdict |
| --- | --- |
| Mend the exceptions, and let a whole newcomer take the place of a holder that is down | The holder that is down may have the last current copy too, and the leader cannot know |
| **Let the list grow until three holders are wanted, and drop the rest when those three are caught up** | Chosen. There is no exception, and one line gives up copies |

The price is that a dead node stays listed, and a drain waits, until three sound copies exist. `PlacementEndsTest` runs the planner through seeded faults and drains,
checks the rule and the racks at every change, and requires an end at which no single move would even the load. That moves for evenness end is tested, not proven.

## A drained node that starts again

The ledger forgets a drained node once it is empty and silent, so one that a supervisor restarted came back as new and was filled again. The manual said to turn the supervisor off first. But `drain`
had already said that the node could go, and after a power cut several such nodes could come to hold every copy of a partition.

| option | verdict |
| --- | --- |
| The topology keeps the names of drained nodes | They pile up, and using a name again needs a new order |
| The node refuses to start | `up` starts every node of a folder, and would fail from then on |
| **The folder keeps a mark, and heartbeats repeat it** | Chosen. The planner needs one more condition, and emptying the folder undoes it |

A node that is down from before its drain until it is forgotten has no mark, so [the topology keeps its name](bugs/drained-node-was-refilled.md). The fault runs got simpler and stricter: they used to drain again any node that fell silent once it was empty, and now
only one whose folder they replaced.
