# From the walk to the verdict, and catching up

**The problem.** [On 64 machines](where-the-time-goes.md#the-second-run), the verdict on a detach of 50 million objects took 157 s, of which 96 s came after the walk. The judge then needed 246 s to catch up.
We read that run's counters, which were taken every 5 s, and a profile of the judge's machine. **The changes below have not run on many machines.**

**The limit.** The walk must read each block of rows once, and each dead row. That is 12,000 blocks at about 100 µs and 780,000 rows at about 2 µs, or 3 s of each machine.
Afterwards each living object that the set refers to, its **border**, must be read once. The set's bitmap must also go through the log: 7 MB.

## Where the time went

| seconds after the detach | what the counters show | cause |
| --- | --- | --- |
| 0 to 6 | Few rows | The pass, a bounded climb and a short flood all overrun first |
| 6 to 55 | 3 million blocks were read, of 780,000 | As we read the code, a copy [kept losing its cache](bugs/slow-walk-lost-its-cache.md) |
| 55 to 85 | One machine computes, and sends 10 MB | A dozen passes over the set at up to 80 ns a word, a hash of each id, and pieces that waited for each other in eights |
| 85 to 157 | 9 million rows at 100,000 to 190,000 a second, and a block for every three | The judge checked the border in 35 portions, one after another. Each took two rounds to all partitions, and read the row of every support |

So the walk's "78 µs of a core for each object" was mostly not the walk. The collectors' extra CPU was about 10 µs an object. The rest was the load, the kernel, and idle time while the flood grew and while slow machines finished.
The pacer's rests were a sixth of the working time.

## The border

An object of the border was well seated before the commit. Only its support's fall can have changed that, and the support's partition knows that from the pieces in its memory. So its row is not read.

| option | built | verdict |
| --- | --- | --- |
| Partitions send the supports as a bitmap, and the judge intersects that with the set | in part | 4.4 million scattered lookups took 2.6 s of one core in a microbenchmark, and 1.5 s after the changes below. It grows with the set |
| Each partition asks the supports' partitions itself | no | Up to 65,000 calls, and nearly one for each object of a small border |
| **Every collector takes portions, and does for each what the judge did** | yes | No more calls than before. It also serves the check of a large paste. What a helper fails at goes back to the judge |

## Sets of ids

A microbenchmark with the set's shape: 50 million ids in runs of 1 to 20, among 200 million. Milliseconds of one core, one run each.

| step | before | after | change |
| --- | --- | --- | --- |
| decode the workers' pages | 224 | 112 | A set's last word needs no search |
| join them | 367 | 161 | A search in a leaf starts from an even guess |
| add the set to a small one | 225 | 24 | Copy the larger one's leaves, and edit them |
| take a small one from it | 149 | 22 | The same |
| take it from the border | 243 | 94 | The guess |
| a worker receives its 780,000 ids | 278 | 197 | The guess |

The machine's load differed between the two runs: cutting and encoding pieces, which hardly changed, went from 215 to 141. So only the third and fourth lines are surely as large as they look.

The judge still gathers the set and logs its pieces. That is about a second of one core for 50 million by these figures, so it does still grow with the set.
Workers could log their own shares, but every later search of the commit needs the members too. That was not built.

## Together, on one machine

`bench burst --import --size 5000000 --rate 0`, with 32 partitions and three collectors on four cores of a crowded machine. One run each, of `7a6f71dd` and `f49898e5`.

| | before | after |
| --- | --- | --- |
| the walk, s | 10.9 | 9.5 |
| from there to the verdict, s | 5.5 | 1.7 |
| the whole verdict, s | 20.2 | 14.8 |
| samples of all collectors in searching, judging and encoding | 1,375 | 1,049 |

Here a node's blocks do not fit its spare memory, so the cache's change cannot show.

## Catching up

On the 64 machines, the judge's machine and that of the hot partition were 1 to 14% idle. We changed three things that cost the hot partition time:

- A reader that loaded the next epoch waited for a save after every 4,096 pages, and awaited saves are 200 ms apart. It now waits after 4 MiB of entries.
- Each copy entered new pages every 100 ms, 256 at a time, and rewrote a chunk for nearly every reference. It now takes 3,072 at a time, every 3 s, unless a reader needs them.
- A verdict retired the pages beyond a copy's epoch one by one.

`bench backlog` could not measure this on four cores: it restarts the collectors, which then spend their time compiling and replaying the log. So we held a warm judge for 45 s of the editorial load, with a patch, then stopped the load and let it go.

| about 105,000 commits, 16 partitions, one run each | before | after |
| --- | --- | --- |
| commits judged a second | 13,400 | 12,900 |
| the three collectors' CPU for a commit while the judge was held, µs | 153 | 139 |
| and while it caught up, µs | 108 | 97 |

**So the rate did not rise here, and the target of 40,000 is missed.** No partition here is hot enough to have waited for saves. We had guessed that entries set the rate, since they took five times the pass's samples in `bench backlog`.
The rate is set by a chain of steps that never overlap. On the judge's node, for each commit: the pass 17 µs, applying the verdict 8, listing and reading rows 5, and encoding 3. The rest of the 77 µs is the other nodes' turns, Java's collector and the log.
No frame has over a fifth of the pass. To go three times faster, the next pass must begin before the last verdict is applied, or the pass must be spread.

Held in the same way, the judge took 91,000 commits of `bench tangle --size 200000` at 19,900 a second, where the target is 15,000. That was not run before the changes.
All these rates may be a tenth too high, since the timing could end a few seconds of commits early. An hour's backlog was not run.

`bench hard-commits --size 1000000 --rate 500 --duration 30s`, with a window of 5 s, deleted 333 ranges. Ordinary orphans went at most 3.0 s after their window.
The judge took about two minutes over those commits, and in the end four or five a second. Each waits for three or four records.

## A history like git's

Of 660,000 objects, 574,000 became orphans. The verdict took 68 s before and 61 s after, beside other work, and the judge's own samples fell from 1,372 to 908. **That is far from 20 million in three minutes.**

Two thirds of the time is the [sift](sifts.md), which passes about 30 ids for each object through the judge. Each costs several misses of the processor's cache. The last third gives the survivors new ranks.
Twenty million such objects have 130 million references. By our estimate, one pass down, one up and the new ranks take over 200 s of a core at best, so the sift must be spread. Dropping its second flood upward would gain a tenth, and was not done.

## Would the simulator notice a wrong pass?

We took 17 rules out of the pass, one at a time. `JudgeHistoriesTest.inBatches` caught 16, and 14 of those in its first history. One of them only threw an exception, and was not kept.
It missed that an object with no support falls with any referrer, since only a build leaves such objects. That rule now has a story.

A ring of old garbage that is linked during a build must lose its supports. The pass does not depend on that, so the story for it had stopped catching its mutant. A ring that is too large for a pass catches it again.

## What is left

The collector is no smaller. No method in it is unused. `Lookahead` and its pins are the largest part that looks needless, but the pass ends before each jump of a pointer into a large ring, and only they spare those walks.
