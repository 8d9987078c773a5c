# One search on all collectors

**Problem.** Every flood went through its sweep's coordinator, which decoded, merged, split and sent each id several times. On 64 one-core machines a search of 50M
aged objects took minutes while about 10 cores were busy. Any failed call, or the loss of the coordinator, threw the search away.

| option | built | why, or why not |
| --- | --- | --- |
| Each partition sends to each other | no | 256 partitions make 65,000 pairs for each level, and 2,048 make four million |
| Rounds, with the coordinator as the barrier | no | A chain pays two round trips a link, and all stops while the coordinator is dead |
| **Workers, one for each node, that need no round** | yes | A worker drives its node's partitions with the same `Follow` request that a coordinator uses, so rows are walked by one piece of code |
| Hand the coordinator's first marks to the workers | no | What it has visited depends on timing, so the next coordinator's would leave a hole among the kept marks. The flood starts again from its seeds, which wastes about 100,000 rows |

The end is found by counting. A sender is busy until its batch is acknowledged, and the receiver counts a change before it acknowledges. So two polls that find all idle
with the same counts have a moment between them at which nothing was on its way. The mutants `spread_unchanged` and `spread_acknowledged` each raised the safety alarm within 3,000 seeds then; [the second no longer does](mutants.md#the-hunt-for-020).

**Old marks and a new horizon.** Our first plan was to take marks over as they are. But the next sweep's horizon is the floor at its own start. With a short window that can lie
past a commit that linked a marked object, and the set then has an outside referrer and no recent use, which is an alarm. We considered watching every use for marked rows. It is
simpler to condemn under the lower of the horizon and the position at which the marks began: whatever was used since is then spared like any other use (`spread_horizon`).
With the default window the horizon is not lowered unless the search has taken ten minutes. A verdict of "kept" from old marks is never trusted, since the way to the anchor may have been cut.

A worker draws its own id. Had the coordinator named it, a repeated request could bring a crashed worker back empty under the same name.

## Measurements

One run each, on six cores of a machine whose other cores were busy (load 30 to 48). `bench burst --size 2000000 --live 1 --rate 0 --window 5s`: aged, three collectors, four partitions.
The index had the hints of a fresh build, each the lowest referrer.

| | reclaimed after the window | busiest collector against the median | rows for each dead object |
| --- | --- | --- | --- |
| through the coordinator | 14.2 s | 2.14 | 10.5 |
| spread | 13.0 s | 1.53 | 11.7 |
| spread, and a due set stops confirming live referents | 6.8 s | 1.07 | 9.6 |

**We had guessed that the flood was all of it.** Spread, it took 3.2 s, and gathering the members 46 ms. Then the coordinator spent about 9 s confirming 91,000 live referents whose
hint was a member. Their release queues them anyway. An early sweep, and one that counts for the limit, still confirms them all.

In the test scene with 64 collectors, 256 partitions, 2 ms round trips and a tree of 1M in runs of 6. Time is virtual, so CPU costs nothing and the funnel does not show in it:

| | until the first Condemn | rows | requests between nodes | the search's bytes: median node; coordinator |
| --- | --- | --- | --- | --- |
| through the coordinator | 0.7 s | 1.05M | 4,800 | 83 KB; 5.2 MB |
| spread | 1.1 s | 1.18M | 56,300 | 128 KB; 3.3 MB |
| through the coordinator, killed at 700,000 rows | 2.8 s | 1.81M | 8,200 | |
| spread, killed at 700,000 rows | 3.0 s | 1.36M | 64,800 | |

The scene takes 2 s to call a node down. Spreading costs about 13 batches for each pair of workers here, and so is not worth it for a small set.
The coordinator's bytes include Confirm's rows and the flood before it spreads, neither of which grows with the set.

A dead chain of 20,000 that changes partition at every link took 5.7 virtual seconds in place of 8.1, since an edge goes straight to the next worker.
A search that ends at an anchor overruns it further: 115,000 rows against 53,000 in one tree of 100,000, with the descent for the stamps. In virtual time a worker's steps are nearly free, which exaggerates that.

**Condemning is next.** The 23 pieces of a set of 3M took 596 ms one after another, which would be 10 s for 50M. A due set now sends eight at once, and they took 397 ms
(one run each, with the ledger on the same six cores). That is less than we hoped, and we have not profiled it. Partitions do not yet send their own pieces.

## Larger batches

**Problem.** On separate machines a batch between workers carried about 15 rows. A slow worker's step sent a small batch to every other, each of those answered with a smaller one to
all, and so the idle machines spent their cores on messages. A small step also reads a block for every few rows.

A poll now tells each worker how much waits at the busiest. A worker begins a pass only once it has half of that, or 65,536 ids. The flood cannot end before the busiest does, so waiting costs
nothing, and a chain, where nobody has a backlog, is not delayed. Strict rounds would have batched as well, and were rejected above.

One run each, on seven cores of a busy machine: 3M aged among 9M live, on three collectors.

| | partitions; workers | batches | CPU of search and witnesses | reclaimed |
| --- | --- | --- | --- | --- |
| before (`0a07a25`) | 64; 64 | 117,057 | | 10.3 s |
| work gathers, to a quarter of the busiest's (`cd673bd`) | 64; 64 | 66,506 | | 10.4 s |
| before | 32; 32 | 33,692 | 7.7 s | 8.4 s |
| to a half, about 16 workers in all, and the new pacer and ranks | 32; 13 | 4,976 | 6.7 s | 7.8 s |

**On one machine messages were never the limit**, as we had supposed: the pacer rested three to five times as long as the lanes worked. Two fifths of the remaining CPU is fetching blocks from RocksDB.
The rule for 64 workers had put four on each of 16 one-core machines, which made 16 times as many pairs for nothing.

On 64 machines the descent from a 50M set then took 43 s to find nothing, with the fleet nearly idle. By reading we found three causes, and changed all (`6800a9f`); none was measured by itself.
Requests grew with what had been found dead, and so stayed at 256 ids. The new rule held every worker in step with the slowest, so a pass that has begun is now finished. And polls took the core of the coordinator's own worker.

## Kills

`KillStoriesTest` kills the coordinator or the leader at every moment of a sweep whose stages each last seconds. A coordinator that died between its first Condemn and the Close added 11 s, as was known.

| option | why, or why not |
| --- | --- |
| A lease of 2 s | A coordinator that only stalls would lose its pieces, and one-core machines do stall |
| Name the coordinator in each step | A new leader would not know whose an open set is, unless the log said so |
| **A set that is not closed, and has been silent for 2 s, ends when another sweep asks for its ids** | Chosen |

That alone changed nothing: the successor never asked, since it saw its candidate in an open set and waited. Now only closed sets, and its own, make it wait. The worst of 26 moments adds 3.7 s for the coordinator,
of which 2 s is noticing that it is down, and 0.8 s for the leader. With real processes, one run each, a kill in the search made 7.8 s into 12.8 s and 6.3 s.

A closed set had once been seen to wait 57 s for its lease. We made the simulator fail whenever that lease ran out. In 1,500 seeds it did so once, with every collector down for 80 s. The delay was not reproduced.

**What is left.**
- The coordinator still gathers the members, as words of 64 ids, and condemns them: 2.3 s and 8.1 s for 50M on a one-core machine, inside the window. Confirm, Extend and the sweep limit all ask
  whether an id is a member, so leaving the set with the workers would make each of those a round of calls. It also holds up to a million referents that have other referrers.
- Walks along hints, and descents through a condemned set, do not spread.
