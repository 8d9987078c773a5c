# One rule for returning the space of rows

## The problem

When one small object in 40 died, [54 to 57% of the space came back](bugs/sparse-burst-keeps-its-rows.md). And when one in four died, the index rose as its purge began, so the space stayed back only from 16 s.
Stores and collectors each had a class for compacting, with six thresholds and two tests for quiet between them.

**The files alone cannot reach 90%.** A dead body of 80 B has a header of 17 B and an index row of 13 B. A region of 1 MiB loses 26 KB, and keeps half a page, which is 8% of that. Maps and reclaimed ids take another 2%.
So both tables must be rewritten, which is 40 rows for each that goes.

## The rule

`Compactor` rewrites a table once it loses one byte in a hundred.

- **A pass that will remove that much** compacts behind itself, range by range. In the index it rewrites every block that has a dead row.
- **Smaller removals add up,** but each new byte of rows cancels two of them. Under steady load the sum stays near zero, and new writes make RocksDB compact anyway. That one fact replaces the tests for quiet. When the sum is reached, the index first folds in the marks that small removals left.
- **Gaps in the files.** A plan that is late leaves a sparse set's gaps, since `PageChoice` pays only 32 bytes for one. They were 16 to 18% of the set in three runs, and went at 4 MiB in two minutes. `SmallGapFinder` now takes them right after the set, as the disk can spare.

No row changes its format. A dead row is still removed or marked where it lies, so no reader has anything new to check.

| option | why not |
| --- | --- |
| No marks: let the reclaimed ids hide dead rows | Every reader of the index would need them, and 0.5.0 would not know to look. It returns none of the 13 B |
| Rewrite a block for any dead row | A block is 5 KB, and a mark 3 B. Without a compaction behind it, everyday removals would grow the index |
| Count replaced bytes for each range of keys | Old versions come and go in one small range, which would be due all the time, though RocksDB has freed most of them. Not built |
| One in a hundred, without the cancelling | By arithmetic, about 15 KB of compaction for each commit |
| Compact when bytes times their age reach the table's size | By arithmetic, 220 bytes written for each that a busy table of 1 GB loses |

## Measured

All nodes ran on four cores of a crowded machine, with one copy of everything. Old and new ran side by side, and differ only by this change. Every run passed its check.

    winnow up --dir D --ledgers 1 --stores 1 --collectors 1 --gateways 1 --partitions 1 --grace 30s --memory-mib 1400
    winnow bench burst --dir D --import --size 200000 --live 39 --objects 20000 --rate 50 --connections 16 --duration 5s --warm-up 10s --patience 100s --no-audit

| 200,000 of 8M, in under four minutes | aged | shuffled | documents |
| --- | --- | --- | --- |
| Back, before | 64% | 63% | 82% |
| **Back, now** | **122%** | **110%** | **118%** |
| 90% stays back from, s. Before, never | 28 | 39 | 27 |
| Still waiting: before; now | 16%; 2% | 18%; 1% | 1%; 2% |
| More written for each dead object, KB: collector; store | 1.5; 0.8 | 3.6; 0.2 | 2.3; 0.2 |
| The store's largest rise, MB: before; now | 111; 23 | 93; 34 | 67; 32 |
| The collector's | 11; 34 | 4; 44 | 11; 35 |
| `cpu_us`: before; now | 213; 106 | 275; 220 | 237; 149 |

**The fall in CPU is not real.** The old runs waited 70 s longer for space that never came, and that time is in their figure. Over whole runs each role's CPU was within about 6%.
By its rise the old store did compact once, probably because so few editors leave quiet gaps. The ranges in flight are twice the dead bodies here, so the space stays only once both passes have ended.

| everyday: `bench editorial`, 400 commits/s for 80 s, three seeds | before | now |
| --- | --- | --- |
| CPU for a commit, all roles, µs | 2,737; 2,854; 2,785 | 2,830; 2,883; 2,775 |
| Commit p99, ms | 181; 53; 40 | 270; 51; 48 |
| Written by the collector, MB | 72; 71; 71 | 75; 74; 72 |
| Written by the store, MB | 485; 470; 471 | 517; 526; 515 |
| Of that, bodies moved | 178; 170; 180 | 223; 236; 228 |
| Compactions of the four indexes; of the four stores' tables, with the end of the load | 4 in each run; not counted | 1, 5, 0; 4 in each run |

**The store writes 7 to 12% more.** Nearly all of that is moved bodies, so it is `SmallGapFinder` and not the compactor. By our reading this benchmark has a set of a few thousand objects, which in so small a database is a sparse burst.
At first the rise was 14 to 15%, with 1 to 6% more CPU in two runs of three. Any region that a set had touched was then rewritten for the gaps of others. Now it counts only if the set itself had two pages there, which bounds the cost at 128 times the set's bytes.

## The dense burst

5M of 20M, in four partitions of 67 MB on four lanes, which is a quarter of one collector in the main job. The margin is 40 MB. One run each.

| | the collector's peak, MB | space stays from, s | least back |
| --- | --- | --- | --- |
| Before: ranges of a quarter | 67 | 17.8 | 80% |
| Ranges of a 16th, after all partitions' releases | 43 | 14.6 | 87% |
| From a 64th, each a sixth larger | 32 | 12.5 | 89.9% |
| The same, without waiting for others' releases | 38 | 21.3 | 88% |
| **And one pass for a set, which compacts only where rows went** | **22** | **1.3** | **90.1%** |

**We guessed that only the ranges' size mattered.** RocksDB's log showed three passes for one set. The queue of unreleased rows runs dry while a set is still being folded, so it looked wholly released.
Each pass also visited the survivors all over the table, and had that compacted too, eight files at a time.

The collector wrote 2% more in all. Of its last 22 MB, 10 are there before the pass begins, and we think that those are mostly the parked releases.

## What is left

- **150 µs for each object at two billion is not met.** It was 440, and nothing here takes work away. Six steps each read nearly every block for nine dead rows, and the stores move 22 to 40 bytes for each that they free. Moving less would miss the 90%.
- **Nor will it be back in a minute at that size.** A machine must rewrite 1.3 GB of index and about 1.6 GB of headers, on one core. That was not run.
- Parked releases are stored as a set for each survivor. As pairs they would take a third less, but that is a new kind of row.
- A store that restarts just after a sparse set forgets its regions, and [their gaps go slowly](bugs/specks-keep-their-space.md).
- A store's compaction outside a pass still writes up to the whole table before it frees any.
