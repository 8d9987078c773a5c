# Punch first, then move only what holds a page

This was the first design. [Region maps](region-maps.md) replaced its rewriter; its last commit is `04a2c91`.

## The problem

90% of dead bytes should be back within a minute, though the dead lie among the living. Trials made before the build ruled out
keeping bodies in RocksDB (48 bytes written for each byte freed) and found that punching holes in segment files returns 97% when
bodies lie in id order. But bodies lie in *arrival* order: a partition hears from dozens of clients at once, so one client's run
of ids is spread thin. With small bodies, punching alone then returns nothing.

## What was built

For each 64 KiB region of a segment the store keeps two rows: who owns each body, written once, and the dead ranges. A death
changes only the second, short one. Pages that are wholly dead are punched. For the others, `Evacuation` picks the runs of pages
whose live bodies are worth moving. Rewriting whole segments, the usual way, was not built: at 2% dead it writes 49 bytes for each one freed.

## How much may a move cost?

The real store code on the seeded in-memory disk, which counts 4 KiB pages exactly. 64,000 objects; 2% or 25% die, in runs of 10
to 50 ids; mean of three seeds. "Interleaved" is 32 writers taking turns with two objects each. Each cell is the share of dead
bytes back after 60 s, and the bytes written for each dead byte. The limit is `Evacuation.MAX_COST` at `9f29505`.

| bodies, order, dead | punch only | limit 2 | limit 4 | **limit 8** | limit 16 |
| --- | --- | --- | --- | --- | --- |
| real mix, id order, 2% | 96.1% | 98.3%, 0.01 | 98.7%, 0.02 | 99.0%, 0.04 | 99.1%, 0.06 |
| real mix, interleaved, 2% | 79.8% | 85.6%, 0.04 | 87.6%, 0.10 | 89.7%, 0.22 | 91.5%, 0.42 |
| real mix, interleaved, 25% | 82.7% | 91.5%, 0.06 | 93.9%, 0.13 | 95.9%, 0.24 | 97.2%, 0.38 |
| 500 B, id order, 2% | 73.1% | 93.4%, 0.12 | 95.6%, 0.18 | 96.5%, 0.23 | 97.3%, 0.33 |
| 500 B, interleaved, 2% | 0.0% | 5.0%, 0.07 | 19.8%, 0.54 | 46.4%, 2.08 | 66.8%, 4.37 |
| 500 B, interleaved, 25% | 0.4% | 50.2%, 0.56 | 81.2%, 1.43 | 94.2%, 2.12 | 98.5%, 2.58 |

8 is the lowest that passes 90% for small interleaved bodies once a fair share is dead. **Sparse deaths among cold, interleaved
data miss the target**: just, with the real mix, and by far with small bodies. Those bytes are about 1% of the file at most, and wait for
their neighbours. Giving large bodies pages of their own should help the real mix, and was not tried.

## Punches are the next limit

The test machine mounts ext4 with `discard`, so each punch is also a command to the device. `bench editorial` made about 0.3 punches
for each commit on each store, and at the cluster's highest commit rate the disk was nearly always busy with them. Options, on the seeded
disk with a model of that load (one partition, 250 commits/s, bodies of 100 to 800 bytes; one seed; patches to `a51653d`, not kept).
Waste is the dead bytes held, in seconds of writes. The last column is the second row of the table above.

| | punches a commit | waste | cold bytes back |
| --- | --- | --- | --- |
| as it was: gather holes for 2 s | 0.45 | 17 s | 89.7% |
| gather for 20 s | 0.31 | 45 s | |
| gather for 15 s, rewrite after 30 s instead of 15 | 0.27 | 52 s | |
| also move up to 16 KiB that lie between two chosen runs | 0.33 | 16 s | 89.8% |
| each run must return 1 KiB more | 0.23 | 19 s | 87.2% |
| each run must return 4 KiB more | 0.10 | 26 s | 81.5% |

Waiting was the obvious cure and a poor one: most punches are the rewriter's own. A price for each punch works, but gives up space for
good. So the rewriter charges 4 KiB only while the puncher is over 4 s behind, and comes back to what it put off. With disk calls slowed to
up to 200 ms and 600 ms, that cut the waste from 50 s to 43 s and from 96 s to 83 s. The gain is modest, and was not measured on a real disk.

## A fault that the tests missed

The rewriter stops while punching is far behind, since moving takes space before it gives any. Its own holes were dated from when its
work fell due, so once it was 10 s late it saw a "lagging" puncher after every slice, and did four regions for each save. No answer was wrong
and small tests finished in time. It showed when a 4M-object run never ended; a 50M burst made before the fix had only 25% of its bytes back after two
minutes. Fixed in `d9683b3`, with a test.

## What the crash tests can see

`RandomHistoryTest` cuts the power at random disk steps. With one line removed at a time, of 24 seeds: punching before the death is
saved fails 19; no fsync after a punch, 24; no fsync of a segment, 24. It missed two more, not cutting off an unsaved tail and punching under
a read in progress, so each has its own story in `SpaceTest`.
