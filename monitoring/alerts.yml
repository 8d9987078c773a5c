# Prometheus alert rules. Every gateway reports the cluster's figures, hence max() and min().
# The labels job and cluster tell clusters apart, so that one never hides another.
groups:
  - name: winnow
    rules:
      - alert: WinnowUnreachable
        # If no gateway answers, a cluster has no series. It is then known by its last hour, or by
        # its targets for as long as they are listed.
        expr: |
          max by (job, cluster) (winnow_ledger_reachable) == 0
          or (
            max by (job, cluster) (max_over_time(winnow_ledger_reachable[1h]))
            unless max by (job, cluster) (winnow_ledger_reachable)
          )
          or (
            max by (job, cluster) (up) == 0
            and on (job, cluster) (up{job=~".*winnow.*"} or max_over_time(winnow_ledger_reachable[7d]))
          )
          or on () absent(winnow_ledger_reachable)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No gateway reaches a ledger leader, so nothing commits.

      - record: winnow:lag_seconds
        expr: max by (job, cluster) ({__name__=~"winnow_(analysis|reclaim|purge)_lag_seconds"})

      - alert: WinnowLagging
        expr: winnow:lag_seconds > 120
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Due work has waited over 2 minutes. 'winnow status' names the blocker.

      - alert: WinnowPromiseBroken
        expr: winnow:lag_seconds >= 600
        labels: { severity: page }
        annotations:
          summary: Orphans are not going within 10 minutes. 'winnow status' names the blocker.

      - alert: WinnowErasureLagging
        expr: max by (job, cluster) (winnow_erasure_lag_seconds) > 300
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Deleted bodies have been on disk for over 5 minutes. 'winnow status' says why.

      - alert: WinnowErasureBroken
        # What keeps versions for an undo suspends the 10 minutes, but only for those.
        expr: |
          max by (job, cluster) (winnow_erasure_lag_seconds) >= 600
          unless max by (job, cluster) (max_over_time(winnow_node_figure{name="store_copies_keeping_versions"}[10m])) > 0
          or max by (job, cluster) (winnow_node_figure{name="other_erasure_lag_ms"}) >= 600000
        labels: { severity: page }
        annotations:
          summary: Deleted bodies are not erased within 10 minutes. 'winnow status' says why.

      - alert: WinnowVersionsKept
        expr: max by (job, cluster) (winnow_node_figure{name="store_copies_keeping_versions"}) > 0
        for: 9m
        labels: { severity: ticket }
        annotations:
          summary: Replaced versions have been kept for an undo for 10 minutes, and the stores grow. 'winnow status' says until when.

      - alert: WinnowAuditFindings
        expr: max by (job, cluster) (winnow_audit_findings) > 0
        labels: { severity: page }
        annotations:
          summary: The last audit found faults. 'winnow status' lists them.

      - alert: WinnowIndexFault
        expr: max by (job, cluster) (winnow_index_fault) > 0
        labels: { severity: page }
        annotations:
          summary: The index was found wrong, and nothing is reclaimed. 'winnow status' says why.

      - alert: WinnowCopiesLost
        expr: min by (job, cluster) (winnow_healthy) == 0 unless min by (job, cluster) (winnow_only_planned_work) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: A ledger member, or a copy of a partition, is down or behind, or a full disk refuses commits.

      - alert: WinnowBodiesDamaged
        # A counter appears only with its first count, so a new one has risen too.
        expr: |
          max by (job, cluster, node) (increase(winnow_node_figure{name="store_damaged_reads"}[1h])) > 0
          or (
            max by (job, cluster, node) (winnow_node_figure{name="store_damaged_reads"}) > 0
            unless on (job, cluster, node) winnow_node_figure{name="store_damaged_reads"} offset 1h
          )
        labels: { severity: ticket }
        annotations:
          summary: "A body on {{ $labels.node }} failed its checksum. Check that disk."

      - alert: WinnowBodiesLost
        expr: max by (job, cluster) (winnow_lost_bodies) > 0
        labels: { severity: page }
        annotations:
          summary: A body is damaged in every copy. 'winnow status' names the object.

      - alert: WinnowDetachedInUse
        expr: max by (job, cluster) (winnow_sets_kept_by_use) > 0
        labels: { severity: ticket }
        annotations:
          summary: Commits keep using detached objects, which therefore stay. 'winnow status' names them.

      - alert: WinnowBackupLagging
        expr: max by (job, cluster) (winnow_backup_lag_seconds) > 120 and max by (job, cluster) (winnow_backup_restorable) == 1
        labels: { severity: ticket }
        annotations:
          summary: The backup has lacked commits for over 2 minutes. Start it before the grace window has passed.

      - alert: WinnowBackupSilent
        expr: max by (job, cluster) (winnow_backup_restorable) == 0 and max by (job, cluster) (max_over_time(winnow_backup_restorable[1d])) == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The backup could restore something within the last day, and no longer can. See what it prints.

      - alert: WinnowStandbyLagging
        expr: max by (job, cluster) (winnow_standby_lag_seconds) > 120
        labels: { severity: ticket }
        annotations:
          summary: The standby is over 2 minutes behind. See its status, and whether its follower and the backup run.

      - alert: WinnowCannotLoseARack
        # Drop this rule if the cluster has fewer than three racks by design.
        expr: min by (job, cluster) (winnow_survives_rack_loss) == 0 unless max by (job, cluster) (winnow_racks_in_maintenance) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The loss of one rack or node would stop commits or reclaiming. 'winnow status' says which.

      - alert: WinnowNodeDown
        # It ends when the node returns, or with 'winnow forget-node'.
        expr: min by (job, cluster, node) (winnow_node_up) == 0 or max by (job, cluster, node) (winnow_node_gone_seconds)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} sends no heartbeats."

      - alert: WinnowDiskFilling
        # Commits are refused below 4 GiB.
        expr: |
          min by (job, cluster, node) (
            predict_linear(winnow_node_free_bytes{role=~"store|ledger"}[1h], 6 * 3600) and winnow_node_up == 1
          ) < 4 * 2^30
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.node }} is full, or will be within 6 hours."

      - alert: WinnowSweepAwaitsApproval
        expr: max by (job, cluster) (winnow_sweeps_awaiting_approval) > 0
        labels: { severity: page }
        annotations:
          summary: A sweep is past the limit. See 'winnow preview', then approve it or relink.

      - alert: WinnowLargeDetach
        expr: >-
          max by (job, cluster) (winnow_detached_objects) > 1e6
          or max by (job, cluster) (winnow_detached_bytes) > 10 * 2^30
          or max by (job, cluster) (winnow_largest_detach_ratio) > 0.25
        labels: { severity: page }
        annotations:
          summary: Much has been detached, and goes when its window ends. See 'winnow preview'.

      - alert: WinnowWindowStopped
        expr: >-
          min by (job, cluster) (winnow_window_stopped) > 0
          or avg_over_time(min by (job, cluster) (winnow_window_stopped)[10m:]) > 0.25
          or min by (job, cluster) (winnow_window_delay_seconds) - min by (job, cluster) (winnow_window_delay_seconds offset 10m) > 120
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The grace window's clock stands still or runs slow. 'winnow status' says why.

      - alert: WinnowCommitsSlowed
        expr: max by (job, cluster) (winnow_write_limit) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Commits are slowed, since the collectors cannot analyse them as fast. 'winnow status' gives the limit.

      - alert: WinnowLeftSuspended
        expr: max by (job, cluster) (winnow_paused) > 0 or max by (job, cluster) (winnow_holds) > 0
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: A pause or a hold has kept garbage for 6 hours.
