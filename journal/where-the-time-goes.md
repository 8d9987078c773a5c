# Where the time goes on 64 machines

## The questions

One machine cannot answer these: its nodes are equally fast, its network costs nothing, and it has no long tail.

1. With epochs, repeated calls and the pruning floor, does the judge survive a detach of 50 million objects among 200 million, which stopped 0.4.0 for good?
2. In each phase of that run, do the machines compute, send, use their disks or wait, and why are the last ones last?
3. Are commits steady soon after every machine has lost power?

## Method

```sh
tools/machine_log.py DIR >HOST.jsonl &
tools/fleet-run PLAN HOST DIR burst --size 50000000 --duration 30s --warm-up 60s --no-audit --outages 1
```

There were 64 storage machines of one core and 4 GiB with 256 partitions, three ledger members and three gateways of four cores, four relays of two, and a client of eight. The window was the default, 600 s, and the load 4,000 commits/s.
That is 200 million objects, where production has 14 billion: these machines' disks hold 8 GiB. They are virtual and shared. Their traffic goes through tunnels on their own cores, a round trip takes at least 4 ms, and their speeds differ by up to twice.

`tools/time_table.py` gives the shares of the storage machines' time, from a phase's start until 90% of them had finished. *Computing* is the nodes' user time. *Kernel* is sending, the tunnels and the file system, which these logs cannot tell apart;
by threads, on two machines, the tunnels took 8 to 13% and the disk's threads about 5%. *Host* is stolen time. The rest, 2 to 4%, is other programs.
Rows marked † take their times from the collectors' counters, every 5 s, because a phase's CPU could not be told from the load's. Their shares cover nearly the whole phase.

## The first run, of `d146f09f`

**It failed.** Time to space was **285 s**, and did not stay, against a limit of about 0.3 s. The judge never caught up, and we stopped the run before its check.

The limit counts what must follow the window's end: three log records and one round of witnesses at about 25 ms each, and unlinking 750 MB on each machine. All else fits in the window.
The other limits below are estimates too. They use floors from one machine: 2 µs an object for a build, 0.7 for an audit, 1.7 for a dead object, and 1.6 CPU s a GB for copying, spread over 64 cores.

| phase | took, s | limit, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import, 61 GB with copies | 174 | 2, or 49 through one link of 10 Gbit/s | 141 | 143 | 143 | 29% | 20% | 2% | 2% | 45% | The one sender. No tail |
| Build: sending | 96 | 6 with the next | 86 | 88 | 90 | 48% | 19% | 0% | 6% | 23% | Receivers' answers, as we read it. No tail |
| Build: writing | 34 | | 20 | 24 | 32 | 44% | 24% | 0% | 3% | 26% | The last had the same work on a slower machine, and was never idle |
| Build: audit | 40 | 2 | 23 | 26 | 36 | 55% | 13% | 0% | 3% | 27% | The same machine, whose store used 3.3 times the median's CPU |
| Build: supports | 68 | 2 | 58 | 63 | 64 | 34% | 20% | 0% | 6% | 37% | Each of 18 levels waits for all |
| The judge reaches the detach | 150 | 0.1 | | | | 41% | 23% | 1% | 4% | 27% | Three machines with the hot partition, at 0% idle. Shares are of the 55 s before the detach |
| Its first walk † | 225 | 1.3 for all that follows | 169 | 169 | 206 | 35% | 27% | 1% | 5% | 27% | 88% of the objects took 75 s. The rest trickled from two of the saturated machines, one of which the pacer rested for 153 s |
| Its second walk, and six attempts at the verdict | 350 | | | | | | | | | | One machine works. [A fault](bugs/two-judges-undid-each-other.md) |
| Marking the set, and witnesses † | 150 | | 46 | 82 | 139 | 41% | 27% | 1% | 5% | 22% | The hot machines again. The last worked 108 s, the median 31 |
| Stores free it | 12 | 0.3 | 6 | 8 | 8 | 47% | 24% | 1% | 5% | 19% | No tail. They had rewritten 42 GB beforehand, to free 12 |
| Collectors purge it † | over 190 | | 66 | 107 | over 190 | 46% | 26% | 1% | 6% | 17% | The hot machines had the same work, and no time for it |

| commits, with their read | typical, ms | slowest 1%, ms |
| --- | --- | --- |
| No orphan due yet | 36 | 115 |
| Everyday reclaiming | 46 | 132 |
| From the detach until the set is reclaimed, median second of each phase | 45 to 66 | 143 to 171 |
| The worst second, 20 s after that. Commits stood for 4.6 s, for stores that were behind | | 5,800 |

The limit of a commit is three round trips and an fsync, about 13 ms here.

### What it showed

**The run was lost before the burst.** Everyday reclaiming doubled the stores' and collectors' CPU, from 14 to 28 cores, for 7,000 objects a second. That is 2 ms an object.
The three machines that hold the load's shared assets then had no idle time, and all three copies of that partition fell seconds behind the log. Every epoch of the judge reads that partition, and so does nearly every sweep.
Their calls passed their 2 s, and the work began again. The judge covered 59 s of commits in 200 s, on a machine that was 30% idle. Being behind made it worse: entries took 13 to 23% of the hot collector, and edits of hubs 12 to 24%.

**The cost is in ticks and calls, not rows.** With no orphan due, a median machine applied 190 shares of commits a second for 0.22 cores. Only about a third of that was Java code, and its top frame was waking another thread.
With reclaiming, a collector saved 11 times a second, a machine flushed its disk 230 times a second, and a sweep had 31 objects.

**What the earlier fixes did.** The set was walked once: five later attempts adopted the walk in 1 to 4 s each. The judge was slow, but its speed did not fall with its backlog.
While it searched, commits from before the detach were overtaken at nearly their rate. Those from after it were not: about 13,000 objects went in each 25 s.

**After the loss of all power,** the first commit came 15 s after the nodes were started, and the editors were on schedule again after 95 s. There was one election, and the leader did not stall. The collectors were still 77 s behind the log after two minutes.

### Our wrong guesses

- We expected the burst to be the hard part. One machine with four partitions cannot show a hot partition, since every node has it.
- We measured a phase's end by the CPU beyond the rate before it. On machines that the load already fills, that is noise.

## The second run

The question: with the judge's pass, sweeps that spare a hub's partition, runs of waiting rows, lazy pulls and the gateways' memory, do the three hot machines keep up, and where does the time go then?

**It passed its check, on `418868f5`. Time to space was 9.3 s, and it stayed from 17.8 s.** The limit is still about 0.3 s. There was no outage in this run.
These were other machines, with a least round trip of 2 ms, and each commit has had one run. So the runs show that the failure has gone, but not what each change gained.

| phase | took, s | limit, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import | 163 | 49 | 137 | 137 | 138 | 29% | 21% | 1% | 2% | 45% | The one sender |
| Build | 369 | 10 | 348 | 351 | 355 | 40% | 18% | 0% | 6% | 33% | [It changed its owner five times](bugs/busy-owner-loses-its-build.md). The last was a slow machine |
| Everyday reclaiming | | | | | | 28% | 16% | 1% | 3% | 50% | No work. The busiest machine was 19% idle |
| The judge's walk † | 61 | 1.3 for all that follows | 50 | 50 | 55 | 41% | 21% | 0% | 6% | 28% | No tail |
| From there to the verdict | 96 | | | | | 28% | 17% | 1% | 3% | 48% | The judge's one machine logs the pieces and checks the border. Even that was 20% idle |
| Marking the set, and witnesses | 83 | | 70 | 74 | 75 | 42% | 19% | 0% | 4% | 31% | The pacer, as we read it. The set was ready 360 s early |
| From the window's end until reclaimed | 0.9 | 0.1 | | | | | | | | | |
| Stores free it | 8 | 0.2 | 2 | 4 | 6 | 64% | 22% | 0% | 7% | 3% | All are busy, and with the same work |
| Collectors purge it, from 15 s after the window | 133 | | 49 | 90 | 132 | 44% | 22% | 1% | 4% | 26% | The last has the hot partition, and was 2% idle |

| commits, with their read | typical, ms | slowest 1%, ms |
| --- | --- | --- |
| No orphan due yet | 37 | 174 |
| Everyday reclaiming | 29 | 69 |
| During the window | 43 | 117 |
| While the set is purged. The slowest took 2.6 s | 50 | 954 |

| | first run | second run | target |
| --- | --- | --- | --- |
| The verdict; ready, s after the detach | 725; about 875 | 157; 240 | 60; 120 |
| The judge has caught up, s after its verdict | never | 246 | 30 |
| Ordinary orphans at worst, s after their window | growing | 33 during the window; 68 during the purge | 10 |
| Cores of all nodes, with everyday reclaiming | 35 | 27, and 21 at the end | 12 |
| CPU for a dead object, µs | not measured | 134 | 10 |

### What stands in the way

1. **Stores compute for the 8 s of time to space.** Machines were 97% busy, at 64% in the nodes. That phase was not profiled. All but the unlinks could be done before the window ends.
2. **Commits suffer about 15 s later,** in both runs: their p99 was 11 times that of a pause. In the first run the leader waited for stores that were behind. In the second it logged nothing.
3. **One core takes 96 s from the walk to the verdict,** and then judges at only 1.0 to 2.3 times the commit rate. Over a quarter of its Java samples were insertions into sets of ids.
4. **Builds take 37 times their limit,** and their owner is starved by the store beside it.
5. **Gateways still take 3.4 cores,** though they answer from memory. On these machines the kernel and tunnels take as much again.

[The run with two billion objects](two-billion-objects.md#the-second-attempt) has a table of its own, and so has [the real shape](the-real-shape.md#the-second-run).
