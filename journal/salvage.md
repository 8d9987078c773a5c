# Reading the stores without a ledger

**Problem.** With every ledger disk lost, three sound copies of every object remained, and the only way on was an older backup. A store
serves nothing without a ledger, and an export needs a marker in the log. Partitions also save at their own times, so their folders
are not one snapshot.

| option | why not, or why |
| --- | --- |
| Found a new ledger over the old stores | The quickest way back, with no copying. But partitions stand at different TIDs and a store cannot go back, so it would start on torn commits |
| Export each partition as it stands | The same torn commits, and the dangling references that come with them |
| Export all that each partition held at one TID, through old versions | A partition that is ahead may have purged objects that a partition behind still refers to, from a dead member of the same sweep. The import would refuse the file |
| **Mark from the root at one TID** | Whatever the root reached is inside its window on every copy, so anything missing is a real loss and stops the run |

Only the last was built. The TID is the oldest of the partitions' newest copies. The price is reads in the graph's order,
not the disk's; batches of the lowest ids keep most of them close. Orphans were at first left out, and are [now kept](bugs/salvage-dropped-orphans.md).

**Tried.** The default cluster with 8 partitions, under 500 commits/s, had every process killed and its ledger folders deleted.
Salvage wrote 365,446 objects in 8.3 s on a busy machine, from a TID about 0.6 s before the last one that a status had shown. The restored
cluster passed an audit. It has not been tried on more.

**Not done.** It needs all partitions within one machine's reach, and reads on one thread, so it does not suit 60 TB. The same mark
could run over stores that were started without a ledger.
