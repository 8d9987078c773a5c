# Supports are mended through the log

**The problem.** A build could [leave its copies without supports](bugs/build-left-no-supports.md), and indexes that 0.5.0 left so are in use. They must get them with no operator, in rows that 0.5.0 can still read.

**Why it is not simply done again.** All rows of a build share one rank, so nothing shows whether their supports form a cycle. The judge trusts a support, and would overlook the orphans of such a cycle.
Supports are sound if they are all part of one tree from the root. Any part of one flood's tree is. Parts of two floods, on one copy or on different ones, are not.

None of the rejected options was built.

| option | why not |
| --- | --- |
| Order a whole build | Nothing is reclaimed meanwhile, it may end in a question to the operator, and one copy's lack would cost all |
| Make the flood deterministic, so that it can be repeated | What it reads depends on when it runs: a row that is wide now lists nothing inline. And an index in use no longer has the graph of its base |
| Give the objects to the judge's own climbs | One core does it, at 14 to 12,000 objects a second by the tester's figures. A climb also takes the lowest referrer, which is often a link from an archive and not the parent |
| Flood with the judge stopped | It is simpler, but every large detach would wait for the whole graph |
| Log the supports of every build | About a quarter of all rows would pass through the ledger and one core, where the build writes them in parallel |
| **The build's flood stays. Another runs beside the judge, which logs what it finds** | Chosen. Both use the same walkers |

## Why the mend is sound

- It enters an object that has a support only from that support, and gives a new one only to an object that has none on the walking copy.
- The judge logs these between two commits, as lines that keep the rank. So all copies get the same, also one that is away or runs 0.5.0 again. First it checks that the parent still refers to the object and has no mark.
- The flood goes on below an object only when its support is logged. So the logged supports always hang from the root, and may replace those that another copy had from the build.
- Commits go on meanwhile. Only [a reseating](falls-and-raises.md) lets one object of the build's rank rest on another, which could undo that order, so it ends the flood. So does another judge's verdict, since that one may have run its own.

**A wrong guess.** The first plan walked on at once, and logged a level later. A parent could then be detached before its line, and linked again with the support that another copy had, below its own child.

The copies that lack supports are the walkers. So no copy has to be compared with another, at the price of one more flood if two copies of a partition lack different ones.

## How a copy knows

A copy that has taken every batch of its build's flood saves a row that says so. Any other reads its rows once, and waits at each that lacks a support. A move can hide a subtree from one flood, which the copy then notices.

**A wrong guess.** The status at first showed only a copy that had found such a row, and the reading had no deadline. The cluster was then healthy before the copies had looked. It now shows every copy that is not sure.

## Measured

One run on four crowded cores, with 2.4 million objects in 32 partitions. 0.5.0 built the index, and its owner was killed so that there was no flood. The cluster was then upgraded.

| | supports logged | the mend took | a detach of 400,000: calls, and ranks lowered |
| --- | --- | --- | --- |
| 0.5.0 after a sound import, in another run | | | 3,057 and 0 |
| After the upgrade | 335,000 | 14 s | 3,125 and 0 |
| After a partial build of four partitions | 35,662 | 3 s | 2,940 and 0 |

In that other run, 0.5.0 judged a detach before the upgrade, while it had no supports. The next two detaches still lowered about 50,000 ranks each. Its climbs had probably chosen links from the other archives, and a mend replaces no support.
The mend has not run on several machines, nor under a load of commits outside the simulator.

## What is left

A flood still keeps a million objects of a level in each partition, and ends after 512 narrow levels. If it met one of those limits and found nothing new, the copies count as done. So does a copy that has walked three floods to their end, since [a queue in use](bugs/mend-never-ended-beside-a-queue.md) always has more to find. A subtree that moves hid from all three stays without supports too.
So the far end of a long chain with several referrers a link has no supports, nor have the widest levels of a graph with many millions of folders in each partition.
