# A longer epoch for a partition of hubs

**The problem.** Beyond an [epoch](epochs-and-entries.md) of 2 MiB, each changed reference is entered on disk and later retired, by every copy. Under the editorial load, the partition of the shared assets fills that in about 40 s.
On 64 machines, entries took 13 to 23% of its collector, and a backlog of 382 s [put all its copies behind the log](two-billion-objects.md#why-the-burst-failed).

| option | built | verdict |
| --- | --- | --- |
| Enter only when a reader asks | no | The judge sends a late question to the other copies too, so all three would be asked |
| Larger steps | no | A hub's drops fall in random chunks. By estimate, steps of 30 s would only halve the cost |
| A longer epoch for every partition | no | An ordinary change takes 112 bytes, where a hub's takes 16. And each verdict passes over all of an epoch's objects |
| **Up to 32 MiB where a few objects have most changes** | yes | About ten minutes of that load, by arithmetic |

Such epochs may take half of a node's spare memory, even if caches hold all of it. So the two together can take three sixteenths of the heap, where they took two.
Copies may get different amounts. A batch therefore still ends where an epoch of 2 MiB would, and any copy can answer for it.

[Ordinary epochs have since grown too](large-commits-in-an-epoch.md).

**What it costs.** A read of a hub's past undoes all its later changes in the epoch. So it grows with the backlog up to a bound that is sixteen times as high.
In `HubBacklogCostTest`, 300 commits read 450,000 references at a backlog of 600, which did not fill the longer epoch, and 799,000 at 3,600. That test now compares two backlogs that both fill it.

**What it gained.** In that test, a backlog of 300 commits, or six usual epochs, writes no entry. The gain in CPU was not measured. With 128 partitions on two collectors, entries were 6% of all samples before.
