# Checking that nodes do not leak

## The problem

Ledger members leaked about 37 MB of heap a day, and the soak did not show it: it printed resident memory once. `bench leaks` samples each
node's live heap, threads and descriptors, and compares the lowest of the first five samples with the lowest of the last five.

## What the first runs showed

They were shorter than the default, with 50,000 objects at 300 commits/s, on a busy machine.

| run | result |
| --- | --- |
| 0.1.0, idle, 2,000 objects | Ledger members grew by 2.8 to 3.0 MB in 8 minutes. The other roles grew by under 5 KB |
| With the known leak fixed | Still 2.6 to 2.7 MB, in a straight line. Stores rose by about 0.2 MB in steps, and then stayed level |
| Once an idle log was also rolled and cut | Ledger members grew by 1 to 131 KB in 4 minutes, so the straight line was probably the log's cache |
| Loaded, before that change | Collectors grew by 2.1 to 2.4 MB of 18, more slowly towards the end. Ledger heaps swung between 46 and 60 MB, and two members gained 5 and 7 threads in steps. None of this is explained yet |

A class histogram's total includes the filler objects that the JVM writes over dead space. They moved an idle store's total by 97 KB
between two samples, against a tolerance of 128 KiB, so they are now subtracted. The runs above still counted them.

## The first full hour

It ran at `a2cfab2`, with 2M objects, on six cores that builds and other clusters also used. **It exited 1**, so it did not reach its final check of the objects.

Idle, all 33 series were flat. Live heaps grew by at most 36 KB on ledger members, 10 KB on stores and 2 KB on gateways, and fell on collectors.
The ledger members' growth is Ratis's samples for its metrics, which are kept in reservoirs of a fixed size.

Loaded, it averaged 4,005 commits/s, but not steadily. The other work starved it in the first third of the measured phase, and it then caught up: half of the commits
were over 11 s late. Descriptors were flat everywhere. Class histograms and thread names were taken every two minutes beside the run.

| live heap, MB: lowest of the first five samples, and of the last five | verdict | what the histograms show |
| --- | --- | --- |
| Ledger members: 256 to 277, 251 to 271, 306 to 333 | grows | The request ids were level, at 162 to 168 MB. The rest is recent log records, whose count follows the rate: on one member 117,000 to 150,000 writes in the warm-up, 95,000 while starved, 207,000 while catching up, and 130,000 at the end |
| Stores: 95 to 102; 96 to 100; 99 to 101 | the first grows | Its byte arrays were 73 MB in the warm-up, 71 while starved, 80 while catching up and 74 at the end. Deaths that wait for the cleaner rose with the purge lag, and levelled with it |
| Collectors: 74 to 77, 73 to 77, 73 to 77 | flat, narrowly | Mostly byte arrays, which were still rising slowly. Probably the cache of rows had not filled |
| Gateways: 27.5 to 27.6, 26.9 to 27.6 | flat | HTTP/2's header tables fill for 25 minutes, and then stay at 28,400 entries |

One follower's threads went from 50 to 56, which also failed. They are Ratis's pool for appends, which has no limit but ends idle threads: 1 or 2 when idle, and 10 to 21
under load on that member, with no trend.

So nothing here looks like a leak, but the run does not prove that. The check assumes a steady rate, and its lowest early samples fell where the rate was lowest.
No limit was changed. It needs another hour, on cores of its own. If the pool still fails it then, give the pool a fixed size above the 16 appends that may be in flight.

The purge lag rose to 6 minutes during the load. It stayed there, and did not fall, in the last six minutes, when little else ran on those cores.

## The second full hour

It ran at `0a07a25` with that pool fixed at 20 threads, on a virtual machine of eight cores that ran nothing else. **It exited 1 again, on one series of 66**, and so did not check the objects.
The machine was not quiet after all: its host took up to 31% of the CPU, the measured phase held 3,374 commits/s, and the purge lag was 288 s twelve minutes into the load.

Idle, all 33 series were flat, and no heap grew by more than 25 KB. Loaded, threads and descriptors were flat everywhere, so the fixed pool cured that failure.

| live heap under load, MB: lowest of the first five samples, and of the last five | verdict |
| --- | --- |
| Ledger members: 226 to 209, 271 to 259, 218 to 208 | flat |
| Stores: 92.7 to 99.1, 95.5 to 98.0, 97.2 to 100.1 | the first grows, by 6.4 MB where 5.7 are allowed |
| Collectors: 75.1 to 76.4, 73.4 to 74.3, 73.7 to 75.5 | flat |
| Gateways: 26.8 to 27.2, 27.2 to 27.5 | flat |

That store's samples were 97.5, 100.3, 92.7, 100.9, 103.5, 101.1, 100.0, 104.4, 101.6, 98.3, 100.2, 101.1, 103.0, 99.1 and 102.2. So one low sample decided it: the medians of the first and last five are 100.3 and 101.1.
But all three stores rose, in both hours. In 15 minutes of histograms its byte arrays went from 507,000 to 546,000 (70.8 to 73.3 MB), and the regions whose deaths wait for the cleaner from 2,900 to 4,400.
The cache of rows and those deaths both have bounds that would explain it, but this run does not show them reached.

No limit was changed. The next run needs cores enough to hold the rate and keep the purge lag low. If the stores still rise then, find who holds those arrays.

## The third full hour

It ran at `5368479` on the same kind of machine, with the same limits, after the new pacer and ranks had landed. **It passed**, objects included: 2.0M live and 12.4M reclaimed.
The stores' heaps under load went from 96.1 to 90.6, 91.6 to 96.1 and 95.3 to 92.3 MB. The collectors' rose by 2.0 to 2.8 MB, inside the limit. Commit p99 was 429 ms, so eight cores are still few for this load.

No change was aimed at the stores' rise, so this shows that it is not steady, and not what caused it. Two histograms of one store under load had 564,000 and 555,000 byte arrays.
