# Compacting the index behind its purge

**Problem.** A burst's space came back, [and a fifth of it went again](time-to-space-on-one-machine.md). The benchmark now prints each role's disk use for every second.
The collectors rose by 176 to 192 MB, against a margin of 120. Each of their twelve loops rewrote a whole partition, which lay in the write-ahead log, then in a flushed file, and then twice while it was compacted.

By reading, compacting a range could not help by itself. A flushed file spans all keys, and a table of under 64 MiB had one level, so every compaction rewrote all of it.

## Options

| option | result |
| --- | --- |
| One partition at a time on each node | Not built. The rise stays at twice a partition |
| Bases in files of their own, or in RocksDB's blob files | Not built. It would write each block once or twice instead of four times, but changes checkpoints and copies, or needs a collector of blobs |
| Ingesting the rewritten range as a file | Not built. It would save the log and one compaction, an estimated 2 µs for each dead object |
| Ranges of half a table, at the old pace | The logs still reached 151 MB over their start. One run |
| Ranges of a quarter, and a second level only meanwhile | The purge no longer rose, but ordinary compactions of whole tables made spikes of over 100 MB. One run |
| **Ranges of a quarter, and files and levels that always follow a table's size** | Chosen |

Three changes came with it. A block loses its dead rows in one pass over its bytes. A large removal starts without waiting for other partitions' releases, and gets half of its loop instead of 15%.
A store plans an open set in a quarter of its loop instead of all of it.

## Measured

5M aged objects, a 60 s window, 4,000 commits/s and 32 cores. The runs alternated, and each passed its check. **In the first pair the host took cores away**, and paused p99 was 38 and 24 ms instead of 13 to 15.
The later commit also has three unrelated changes.

| | `e18c8dea` | `1f1bc0fe` | target |
| --- | --- | --- | --- |
| **space stays back, s** | 36.6, 21.8, 38.2 | **18.9, 16.3, 17.4** | 3: missed |
| space first back, s | 6.5, 3.2, 3.2 | 8.7, 4.2, 4.7 | |
| the same on the stores alone | 6.2, 2.1, 2.9 | 6.6, 1.6, 2.1 | |
| least that is back after that | 76%, 80%, 83% | 91%, 89%, 85% | 90% |
| largest rise, collectors, MB | 190, 192, 176 | 54, 52, 69 | |
| largest rise, stores, MB | 212, 112, 163 | 66, 96, 111 | |
| purged, s | 44.4, 27.6, 27.5 | 22.4, 18.0, 19.1 | |
| CPU for each dead object, µs | 38, 50, 53 | 31, 38, 37 | 10: missed |
| commit p99 against paused: throughout | 1.87, 1.49, 1.81 | 1.63, 1.48, 1.59 | 1.15: missed |
| the same after the window | 2.12, 1.68, 1.33 | 1.96, 1.66, 1.79 | |
| slowest commit, ms | 217, 180, 72 | 127, 48, 54 | |

The parts were only profiled, with 2M objects on eight crowded cores, once each. The single pass took the removal from 9.5 to 6.6 s of CPU. Ranges took compactions from 3.2 to 7.5 s, so **they cost 2 µs for each dead object**.
Starting early moved the index's first fall from 8 to 5 s after the window. The stores' planning was not measured apart.

## What is left

- **The stores now decide.** The benchmark asks that they meet the goal by themselves too. While the index is purged they drift 40 to 70 MB upward, to the edge of the goal, and fall again when it ends.
  We suppose that the purge's writes slow the freeing of everyday garbage, whose turns are charged their wait for the disk. That was not tested. All nodes together met the goal at every printed second from 9, 5 and 5 s on.
- **The first crossing is a second later,** because the rewriting now starts before it. It had already slipped for a like reason. The stores are done in 2 s, but by then the ledger has grown by 30 to 60 MB since the detach,
  the collectors by 20 to 50 with the set's queues and parked releases, and the stores' tables by about 45. That is the whole margin, so the crossing waits for the index to shrink.
- **Commit p99 follows the busy cores.** It is worst while the set is searched and planned, and in the second after the Execute, when compilers take up to three cores. While stores moved bodies at 400 MB/s it was mostly no higher than afterwards.
  In a smaller run, no task on a store's or the ledger's loop took over 9 ms of CPU. The JVM's collectors took under half a core in stores and collectors together. So it needs less CPU, or a far slower purge.
- **CPU.** Without editors, on an intermediate commit, a dead object cost 6.4 µs on the collectors' loops in the window and 6.2 after it, 5.6 in their saves and compactions after it, 7 on the stores' loops and disks, 6 in those two roles' compilers, and 4.5 on the ledger.
- An audit's checkpoint keeps the old blocks, so the index still grows if one is open during a purge. Hashed and shuffled ids, and partitions of over 30 MB, were not timed.
