# The reproduction scripts of earlier bugs, run before 0.5.0

An independent tester (a model) ran the 196 reproduction scripts of earlier bugs against `ade5d477`, on real processes. Four to seven ran at a time on six cores, with a load average of 70 to 280 on the machine's 32.
Scripts that need no speed ran with only Java's quick compiler. None showed a loss or a wrong answer.

| outcome | scripts |
| --- | --- |
| Passed unchanged | 177 |
| Passed once adapted to a documented change | 13 |
| Showed a bug, and passed after its fix | 2 |
| Showed an open bug | 1 |
| Failed for a known reason | 2 |
| No verdict | 1 |

Eight other variants of those scripts passed too. Two scripts that only measure, the checked record, and most controls and other variants were not run.

## Those that did not pass

| script | what happened | verdict |
| --- | --- | --- |
| `stress_small_edits_kill_stores` | Commits stopped for 14 minutes. 0.4.0 passes | A regression. [Its cause is fixed, but not its kind](bugs/trials-of-edits-starved-the-log.md) |
| `known_bench_no_import` | The reclaim lag passed 600 s. 0.4.0 had not ended after 400 s | An older bug, [fixed](bugs/sweeps-circled-on-what-the-judge-was-unmarking.md) |
| `collector_wide_rows_time_out` | The orphans went after 129 s, where 90 are allowed. 0.4.0 took 30 s | A regression, [open](bugs/wide-commits-cost-the-judge-more.md) |
| `build_holds_back_due_orphans` | An orphan waited 46 s for a rebuild | A [known issue](bugs/build-holds-back-due-orphans.md) |
| `ops_upgrade_in_a_pause_merges_detaches` | After an upgrade from 0.2.0, 30 small detaches became one question | It fails on 0.4.0 too, and the changelog says so |
| `stress_build_kills_stores` | It was stopped after 18 minutes, before its rebuild had begun. No node had run out of heap. In a second run, on quieter cores, the judge was still behind after 7 minutes, and a call of its had timed out at 30 s | No verdict. It loads 64 million references, so the open regression may be why. It was not run on 0.4.0 |
| `stress_replace_kills_ledger` | Its one attempt at the commit timed out, after the leader had decided nothing for 4.6 s. No node died | Crowded cores. It passed beside only one other script, on a later commit |

`user_zone_outage_fills_the_other_zones`, `public_java_upload_restarts`, `public_leader_behind_small_mtu` and `public_slow_follower_runs_out_of_heap` failed at first, three of them before their clusters were up.
The kernel shares cores out by session, and these scripts start all their nodes in one. With a session for each node they passed, unchanged.

## Those that were adapted

| scripts | the change | the adaptation |
| --- | --- | --- |
| `backup_check_vouches_for_lost_tids`, `backup_moved_folder_keeps_stale_tid`, `rescue_missing_base`, `known_catalog_damage` | A backup's files have new names | They damage the same data where it now lies |
| `rescue_failed_fsync`, `rescue_full_folder`, `rescue_log_across_restored_ledger` | Backups are compressed, so equal bodies would fill nothing | Every body differs |
| `backup_once_never_expires` | The same. It passed with a search that need not have seen the body | It decompresses, and must find the body first |
| `rescue_base_across_restored_ledger` | A base is written in parts | `--max-rate` slows it |
| `user_backup_to_url_writes_a_local_folder` | `s3://` now names a bucket. Unchanged, it passed for want of a region, which the SDK tried to ask of the metadata service. The run had no network | The backup must reach a local MinIO, and another URL must be refused |
| `build_two_faults_in_a_long_audit` | An audit goes on when a store restarts | That counts as noticing the first fault |
| `zodb_runbook_undoes_the_migration` | Only `--release` detaches the garbage, so it passed with no alert | It releases, and the alert fires |
| `store_saved_tails_fill_heap` | Its guard against a missed trigger looked for a line that is no longer logged | It looks for the new line. One run missed the trigger, and the next passed |

The variant `pause` of `guards_small_orphan_waits_for_chain` needed a ticket to resume.

## Passes that show little

- `cold_data` compares two latencies, and both were over 6 s on these cores.
- `zodb_one_later_edit_ends_every_undo` passes because the manual no longer promises that undo.
- `zodb_migration_loses_what_a_mounted_database_uses` stops before `--release`.
- In `user_zone_outage_fills_the_other_zones`, repair stopped at 85 to 87% of disks of 300 MiB, where the limit is 85%.

We read the output of about a fifth of the passing scripts to see that they reached their triggers, and only the last line of the others.
