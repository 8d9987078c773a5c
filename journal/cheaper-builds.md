# A cheaper index build

**Problem.** On 64 one-core machines, building the index of 200M objects took 384 s: 160 s to send, 35 s to write, and 200 s for the flood of supports, beside a comparison of 80 s. The target is 90 s under load.

| what a profile, or the code, showed | change |
| --- | --- |
| Each level of the flood touches nearly every block, and all three copies wrote its supports at once | Walkers gather up to a million supports, and the copies write those in one pass |
| Most of the flood's ids were leaves, which the build has already given a support. A partition keeps a million ids of a level, so at two billion objects they would have crowded out the rest | One scan finds them, and they never enter a level |
| Each copy decoded, encoded and decoded every object. That and the sort were a fifth of a collector's samples | The store packs frames, which the copies spool as they are. The sort skips the bits that all ids share |
| A slice held 97 MB of a store's background memory until its slowest receiver had answered, so a small store read nothing meanwhile | It gives back all but its packed parts |
| Builds and audits got what could be spared, which is a tenth on a busy core | Scans are sure of a third, and a new copy of half |
| The audit of a new index looked up a sample of ranks, and never checked them | It takes no sample |
| A build started again if its audit failed once after ten minutes | The ten minutes count from the first failure |

**Measured.** The build after an import of 8M aged objects, with three stores, three collectors and 12 partitions, in new JVMs. One run each, on six cores of a machine with a load average of 100 to 300, so only CPU is given.
Two more runs of the first row had 59 and 55 s for the stores, and 95 and 97 s for the collectors. The change to the flood does not touch the stores, so their fall there is noise.

| seconds of CPU | stores | collectors: taking parts | writing | flood and comparison | all |
| --- | --- | --- | --- | --- | --- |
| before | 59 | 28 | 18 | 49 | 95 |
| the flood | 51 | 23 | 17 | 46 | 86 |
| and the parts | 50 | 16 | 21 | 47 | 84 |
| and the share, with no sample | 47 | 17 | 16 | 38 | 71 |

Together that is 19 µs an object before, and 15 after. No single step is clearly more than noise, except perhaps the parts and the sample in their own columns.

**Wrong guess.** I expected the flood to fall to a third. Its 16 levels now take under 4 s, but the one pass that writes the supports still rewrites every block on every copy, and RocksDB then compacts them.

**What is left.** On one collector, in a later build of 6M objects, the compiler took 6.7 s, offloaded steps 6.1 s, the lanes 4.3 s, and compactions and GC about 3 s. No one part stands out.
A rebuild of those beside 100 commits a second took 31 s, with commit p99 at 1.44 times that before it; an audit took 21 s, at 1.55 times. The shares' own effect on commits was not measured.

- At 15 µs, 200M objects are 47 s of each of 64 cores. Every copy sorts, writes and is compared, so a machine at a third of the others' speed still decides the time.
- **Not built: building two copies, and letting the third copy a peer.** It would save a third of the collectors' work and pass a slow machine. But a copy that is made during the flood lacks its supports.
- The window is sorted on one collector, and an import's last check brings every id to the importer.
