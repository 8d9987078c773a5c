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
