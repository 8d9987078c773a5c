# Counters for diagnosis, as of 0.3.0

The runs in this journal quote these counters. The manual lists [those that operators need](../docs/reference/metrics.md#nodes-counters).

## Collectors

They are in `./winnow status --json` and `/metrics`, for each node.

| counter | counts |
| --- | --- |
| `index_rows_read`, `purge_rows_read` | Rows read by the judge, sweeps and witnesses, and by purging |
| `due_rows_read` | Rows read to find later uses above an orphan, for the lag and for previews |
| `judge_rounds`, `commits_judged_alone`, `verdicts_retried`, `objects_overtaking` | The judge's rounds of reads for batches; its large commits; its attempts that failed; orphans of commits that overtook it |
| `calls_repeated`, `failures_warned_of` | Calls of long work that were repeated alone; warnings that work keeps failing |
| `past_references_read`, `past_pages_entered`, `past_steps_put_off` | Changes and entries that reads of the past went through; pages that did not fit the epoch, and so got entries; turns in which a copy could not write those |
| `rehearsals_cut_short` | Rehearsals of commits that ended because their batch's shared memory was used up |
| `commits_rehearsed_again` | Commits that were put up for another rehearsal, because the real pass had waited often |
| `paths_found_by_samples` | Live paths that were too long for the judge to hold, and that it read in pieces |
| `candidates_kept`, `candidates_parked` | Candidates found alive or left to another turn; each time that one waited for an older walk |
| `ranks_lowered` | Lines of `Rerank` records, and of the judge's searches for large commits |
| `falls_searched`, `objects_reseated`, `ranks_raised`, `support_chains_followed` | [Falls](falls-and-raises.md); objects that got a support without a climb; those of them that moved up; objects from which supports were followed |
| `sweeps_executed`, `objects_swept`, `objects_spared` | Sweeps that reclaimed something, what they reclaimed, and what they condemned and let go |
| `sweeps_early`, `sweeps_adopted`, `early_wasted_ms` | Sets that were closed inside their window; sets that were taken over from another coordinator; time spent on early sweeps that came to nothing |
| `sweeps_thorough`, `sweeps_blocked`, `sweeps_retried` | Thorough sweeps; sweeps that met another's set; sweeps that got no answer |
| `searches_spread`, `searches_resumed`, `search_shares_replaced`, `search_batches` | Searches that moved to workers; those taken over from an earlier sweep; partitions that had to be walked again; batches that workers took |
| `searches_surveyed`, `survey_rows_read` | Searches that met a long chain; rows read by their walks from sampled links |
| `collectors_found_slow`, `witnesses_raced` | Times that a coordinator began to avoid a slow collector; slow witnesses that were given a rival |
| `searches_sifted` | Sifts that were begun |
| `survivors_released`, `survivors_queued`, `index_dead_rows`, `index_compactions` | Survivors named in `Release` records; those that a copy queued for want of a support; rows of reclaimed objects that are still to be removed; compactions |
| `releases_parked`, `index_parked_releases`, `index_blocks_read`, `index_blocks_written` | Survivors whose release a copy has parked; references that are parked now; blocks that were read into the cache, and saves of a block or its delta |
| `safety_alarms`, `index_rows_missing` | Alarms: those for a missing row, and all others on a collector |
| `evidence_from_searched_copy` | Times that no other copy of a partition served, so that one copy both searched and gave evidence |
| `seal_waits`, `seal_wait_ms`, `seal_waits_over_N_ms` | On the ledger's leader: commits that met a seal, the sum of their waits, and those that waited more than 25, 50, 100 and 250 ms |
| `index_builds_without_room` | Copies whose build ran out of disk space, and that have not been built or copied since |
| `index_shares_replayed` | Shares of the window's commits that newly built copies have applied |
| `index_builds_inexact` | Built copies that were thrown away, because their sum was not what the stores had sent |

A sweep of more than 50,000 objects also logs its size, how long each stage took, and its longest seal.

## Stores

Each is for one node, and is in the status and the metrics.

| counter | meaning |
| --- | --- |
| `store_old_version_bytes`, `index_small_detach_bytes` | The bodies of old versions; those of the orphans of commits that orphaned under 4,096. The status makes its `bodies` of them |
| `store_objects`, `store_live_bytes` | Objects that are not purged; the bytes of all bodies that are not yet freed, old versions included |
| `store_file_bytes`, `store_table_bytes` | The space of the segments and of the tables, as the file system counts it |
| `store_waiting_bytes` | The space that is erased and has yet to come back: in the segments, as measured with the files' lengths, and in dead headers |
| `store_dead_headers`, `store_tables_to_shrink` | Purged objects whose headers are still in the tables; the passes over those, and the compactions, that are due or under way |
| `store_purged_objects`, `store_pruned_versions` | Since the node started, as are those below |
| `store_punches`, `store_returned_bytes` | Calls to the file system; the bytes returned, less those that moves took |
| `store_rewritten_bytes`, `store_zeroed_bytes` | Live bytes that were moved; bytes that were overwritten with zeros |
| `store_lists_loaded` | Wide lists that were read for an edit. If it rises with the edits, the busy lists do not fit in memory |
| `store_evacuated_bytes` | Live bytes that were appended again, to empty sparse segments |
| `store_set_aside_bytes` | Bytes of doomed bodies that were moved to doomed files |
| `store_damaged_reads`, `store_repaired_bodies` | Damaged bodies found, and repairs. Any at all is a reason to check the disk |
| `store_lost_bodies` | Bodies that are now damaged in every copy |

## Copies

| counter | meaning |
| --- | --- |
| `replicas_damaged` | times that a copy met a failed checksum |
| `replicas_copied`, `replicas_caught_up` | new generations that came from peers; a store's partitions that caught up in place |
| `replica_bytes_copied` | bytes fetched from peers for both |
| `replica_bytes_claimed`, `replicas_without_room` | the size of the copies that a store is taking; how many it holds back for lack of room |
| `replica_unsaved_bytes`, `replay_bytes_claimed` | the memory of unsaved changes; the disk space that steps of the log have claimed |
| `replica_saves` | saves of rows and position |
| `ledger_slow_member` | on the leader, the position from 1 of the member that gave up the lead for being slow, or 0 |
| `raft_direct_appends` | on a leader, appends that went as calls between nodes, and not on the gRPC stream |
| `feed_pulls` | pulls that this ledger member or relay served |
| `hedged_calls` | calls sent to a second copy while the first was still open |

## Added since, or once in the manual

| counter | counts |
| --- | --- |
| `heap_limit_bytes` | How far the process's heap may grow |
| `network_calls`, `network_bytes_sent` | A node's traffic to other nodes |
| `background_work_us`, `background_rest_us` | How long background work ran, and how long it was made to wait |
| `objects_from_memory` | Objects that a gateway read without a store |
| `rows_read_ahead` | Reads that were moved to other threads because the data was not in memory |
| `store_objects` | The objects that a store has not freed |
| `store_maps_made_late` | Regions of 1 MiB that were not ready when a large set's window ended |
| `store_copies_keeping_versions` | A store's copies that have kept a replaced version for an undo, over a minute past its window |
| `other_erasure_lag_ms` | On the leader, how late erasure is because of the ledger's log, or of files that a store cannot date |
| `replica_bytes_copied` | Bytes fetched from peers |
| `seal_wait_ms` | On the leader, the total time that commits waited for sweeps |
| `transactions_finished`, `transactions_aborted` | On the leader, how prepared transactions ended |
