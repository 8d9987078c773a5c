# Work carries a due TID

**Problem.** The lag was the age of the oldest piece of work, and each `Execute`, `Release` or `Suspect` made a new piece. The simulator's oracle allowed that.
Without the allowance, 10 of the first 212 seeds failed. [The last section](#the-rule-in-full) has the rule that replaces it.

| option | why not |
| --- | --- |
| A job passes its own time on to its set and its releases | By reasoning, too old for ever: a released candidate walks up into a newer detach, whose releases then carry the old time, and so on under any steady load of versions that share parts. And too young when a newer candidate walks up into an older detach |
| Witnesses look up the oldest due list that holds a member | It scans the backlog under the seal, and has the first fault too |
| A released job keeps its first sweep's horizon | It changes what a search may take, and so the counts for the sweep limit |
| **Rows say when they fell due, and the search takes the earliest among the set's tops** | Chosen. A row's due TID only rises, so an old time cannot be passed on to a newer orphan that has its own |

It is a TID and not a time, because a row's last use is one, and because an early set is closed before its window's end is known.
`Confirm` holds the edges, and computes the set's due TID exactly. A flood holds only bitmaps, and takes the least among the rows that were ever queued and have no support, since the lowest row of each top is one of those.

**Reports are not taken at one instant.** A sender can report after a hand-over and the receiver before it, and the ledger keeps the best figure that it has ever seen. So it counts the records itself until each copy reports from beyond them.
Having collectors report finished work for a second longer would have been exact only while all partitions are within a second of each other.

**What the stricter oracle found next.** A build's `Suspect` records queue orphans whose window ended during the build, after the ledger had recorded that nothing was due (seed 272, and 1,049 with a second order during the build). The lag now runs from the end of the marker's window until the build is done.

The mutant `release_keeps_due` fails seed 68, and `handovers_count` seed 1,064.

**Costs.** A released row grows by a few bytes, and each save of a partition writes the floor's history, a few KB after a day. During a build that outlasts a window, the lag grows even if there is no orphan.
The lag can still be too high: one set may mix tops of different ages, and what it releases counts from the oldest. `CascadeTest` checks that this does not go on under a load of versions that share parts. It did under a heavier load, until [marks gave each orphan its own date](bugs/old-orphans-dated-new-sets.md).

## The rule in full

> **An orphan's wait runs from the end of its own window, through every hand-over.**

`reclaimLagMs` is the age of the oldest work that may still lead to an orphan. So each piece of work carries a **due TID**, before whose window none of its orphans' windows ended.

| work | its due TID |
| --- | --- |
| a candidate | The latest of its last use, its mark and its released due. One that is reclaimed, has no mark or has a support does not count |
| a commit that is not yet judged | Its own |
| a dead set | The earliest among its tops. An object falls due with the latest of those that reach it |
| dead rows, and their `Release` | Their set's. It becomes each survivor's released due |
| a record that a partition has yet to apply | The ledger counts it until that partition reports from beyond it |
| a build of the index | Its base |

The queue dates whole lists of candidates. Once the first is a second late, the leading copy reads the lists' rows until it meets a candidate that does wait.
So moves under a pause are no lag, and a set that awaits approval counts from its own window, whatever was queued beside it.
If a pause, a hold or a question keeps the sweeps from that candidate, a paced walk reads all the garbage above it, and the latest due TID there counts.
So a write to a leaf with a parent pointer restarts its tree's wait, once the walk has ended. It is made again only after an orphan has been used in a partition that it came to, and after a rest four times as long as it took.
Each copy remembers when the floor passed each TID, to within a sixteenth of the age, and errs toward a longer wait.

An orphan never counts from before its own mark. Two things can still count from too early:

- An orphan that is kept only by a later use of garbage above it, until a sweep or that walk has found the use. A new leading copy must walk again.
- The references of a set whose tops fell due at different times, until they are released.
