# The upgrade to 0.5.0, and a soak of two hours

An independent tester (a model) ran both on real processes, with `--memory-mib 768`, four partitions and two shared cores for each cluster.

## The upgrade from 0.4.0

Each trial began with a finalized 0.4.0 (`42a5cac3`), from its release archive. That release's Python client, Java client and command worked throughout, at about 20 commits a second.
The Python client also edited, undid, prepared and aborted. Each acknowledged write went into a model, against which the tester checked reads at old TIDs, the whole change feed, every reachable object, the exact counts of reclaimed objects and bytes, and restores of the backup at two to four moments. Both releases' audits ran at the end.

**No trial showed a loss, a wrong answer or a stop.**

| trial | program | commits | slowest commit |
| --- | --- | --- | --- |
| Forward, back, forward, finalize. A pause and two questions stood throughout, three transactions were open across each step, and the backup changed its program with the nodes. Detaches were undone under the other release, and after finalizing | `ade5d477` | 12,213 | 1.3 s |
| The same | `175ed705` | 13,463 | 2.2 s |
| SIGKILL in place of SIGTERM. Empty stores and ledger members of each release joined a mixed cluster. Collectors changed release during a rebuild, each way. `upgrade` was killed. Right after finalizing the leader was killed, the ledger grew to five, and two founders were killed | `ade5d477` | 11,235 | 1.7 s |
| Five detaches of 50,000 to 200,000 objects, with a window of 200 s. Two were undone across a step. Transactions of 19 MB in parts were open across each step, and one of 80 MB followed finalizing | `ace406f1` | 9,738 | 0.7 s |
| A ledger of one, a relay, a hold and a drain. Every node was killed and started on the other release, each way. The ledger then grew to three, and its founder was killed | `ace406f1` | 4,183 | 33 s, with all nodes down |

The three bursts that went were first seen gone 1, 6 and 1 s after their windows. The second fell due in the middle of a rolling restart.

0.4.0's own `chaos --url` ran at 40 commits a second through forward, back and most of forward again, on `d8d4fa53`. Its load ended before finalizing. It found no promise broken in 21,913 commits. Exports, backups and recovery from faults went untested there.

0.4.0's Python tests, without those of the migration and the installation, ran against new clusters of this release. Of 352, 338 passed, 12 failed as they expect to, and 2 were skipped. They ran in three parts.

### What was noticed

- Two of those tests failed only after a test of the ZODB storage, which declares that bodies hold ids. CI runs the folders apart, so only a plain `python/check` showed it. The storage's tests now have a cluster of their own.
- A backup had gaps of 6 to 31 s in the TIDs that it covers when the only ledger member restarted, or when the backup and the leader were killed together. It said so, and caught up. Rolling restarts of three members left none.
- Before finalizing, a transaction above 0.4.0's size is refused with the advice to raise `memory-mib`. The message does not say that finalizing would do too.
- A repeat of the first trial, on `b0484c29`, was given up on the way back. The tester had put the Python tests on the same cores, so the step was about to outlast the longest lease. Nothing was wrong until then.

Not tried: separate machines, TLS, a backup in a bucket or with a key, and a ZODB site that runs through the upgrade.

## The soak

It ran `ade5d477` from a release archive, so it lacks the fixes that came later. The cluster had three ledger members, three stores, three collectors, two gateways and a window of one minute.

```sh
winnow bench soak --dir DIR --objects 50000 --bodies editorial --rate 150 --connections 32 --duration 7134s --warm-up 20s --seed 1
winnow backup --dir DIR --to FOLDER --base-every 15m --keep 30m
```

A Python subscriber followed the feed. The nodes and the backup took about 83% of the two cores, which left less room than was planned.

The nodes ran for 2 h 1 min, and the load for 1 h 59 min. **The final check and the audit passed:** 1,070,229 commits, 48,897 live objects, and 1,834,835 reclaimed.
A commit call took 77 ms at p99 and at most 780 ms. Orphans went at most 2.9 s after their window, and the purge lag was at most 22 s. The subscriber got as many commits as the status counted, and the backup passed `restore --check`.

Every minute the tester took a class histogram of each process, which forces a full collection. So a leak that only such a collection ends would not show. These are medians of ten minutes:

| minutes 10 to 20, and then the last ten | live heap, MB | resident without files, MB | threads | open files | disk, MB |
| --- | --- | --- | --- | --- | --- |
| The leader | 33.5, 42.0 | 403, 472 | 63, 63 | 191, 190 | 38, 39 |
| `ledger-1`, a follower | 25.6, 26.7 | 306, 376 | 53, 54 | 182, 182 | 38, 39 |
| `store-1` | 17.0, 17.5 | 267, 386 | 47, 45 | 186, 232 | 69, 71 |
| `collector-1` | 15.4, 16.3 | 300, 460 | 39, 39 | 166, 167 | 35, 38 |
| `gateway-1` | 29.6, 31.4 | 253, 260 | 37, 37 | 168, 168 | 1, 1 |
| The backup | 17.1, 19.6 | 847, 886 | 38, 38 | 178, 178 | 231, 599 |

The other nodes of each role rose alike. The backup's heap swung between 17 and 20 MB with no trend, and its folder was level once files began to expire.

### Why each rises

No leak was found. To see who held the memory, the tester attached a small agent to one node of each role, which walked its objects and asked RocksDB's cache for its size.

| rise | holder | bound | reached |
| --- | --- | --- | --- |
| The leader's heap | The reclaimed sets that `Backups` keeps for a backup | 16 MiB by its own count | Yes, after 82 minutes, at 47,950 sets |
| Gateways' heaps, first | `ObjectCache` | A sixth of the heap | No, but it was level after 15 minutes |
| Gateways' heaps, by about 1 MB an hour | The ids in `ObjectCache.created`, and `RecentReadCache` | A sixteenth of that cache, and 16,384 slots | No |
| Collectors' heaps, by 0.6 MB an hour | Mostly `Ring.sizes`, for what `explain` knows of reclaimed objects. That probably explains their disks too | Three rings of 512 KiB on disk for each partition | Not shown |
| Resident memory | RocksDB's cache. After 67 minutes it held 178 MB on a collector, 77 on a store and 45 on a ledger member, which is about all of each one's rise | A quarter of `memory-mib`, or a tenth on the ledger | On collectors, after about 70 minutes. At the end they held 189 of 192 MB, ledger members 73 of 76, and stores only 136 of 192 |
| Stores' open files | Segments | 16 for each partition | Yes, after about 75 minutes |

Where a bound was not reached, it was only read in the code. Stores' heaps rose by under 1 MB. The [earlier rises](leak-check.md) were seen with 40 times the objects and 27 times the rate, so this run does not explain them.
The backup's process has no limit on its heap but the JVM's default. It kept about 900 MB resident for 18 MB of live objects, on a machine with 125 GB.
