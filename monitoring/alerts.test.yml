# promtool test rules monitoring/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a growing lag warns first, and pages when it breaks the promise
    interval: 1m
    input_series:
      - { series: 'winnow_reclaim_lag_seconds{instance="a"}', values: 0+60x12 }
      - { series: 'winnow_purge_lag_seconds{instance="a"}', values: 1x12 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x12 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="WinnowLagging"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="WinnowPromiseBroken"}', value: 1 }

  - name: late erasure warns first, and pages when it breaks the promise
    interval: 1m
    input_series:
      - { series: 'winnow_erasure_lag_seconds{instance="a"}', values: 0+60x12 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x12 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="WinnowErasureLagging"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="WinnowErasureBroken"}', value: 1 }

  - name: versions that are kept for an undo warn, and page only if they stay after that
    interval: 1m
    input_series:
      - { series: 'winnow_erasure_lag_seconds{instance="a"}', values: 0+60x40 }
      - { series: 'winnow_node_figure{node="s",name="store_copies_keeping_versions"}', values: 0 4x19 0x20 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="WinnowErasureLagging"}', value: 1 }
          - { labels: '{alertname="WinnowVersionsKept"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 32m
        exp_samples:
          - { labels: '{alertname="WinnowErasureBroken"}', value: 1 }

  - name: kept versions do not silence other late erasure
    interval: 1m
    input_series:
      - { series: 'winnow_erasure_lag_seconds{instance="a"}', values: 0+60x20 }
      - { series: 'winnow_node_figure{node="s",name="store_copies_keeping_versions"}', values: 4x20 }
      - { series: 'winnow_node_figure{node="l",name="other_erasure_lag_ms"}', values: 0+60000x20 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="WinnowErasureBroken"}', value: 1 }

  - name: lost copies and audit findings alert once, however many gateways report them
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x8 }
      - { series: 'winnow_ledger_reachable{instance="b"}', values: 0x8 }
      - { series: 'winnow_healthy{instance="a"}', values: 0x8 }
      - { series: 'winnow_healthy{instance="c"}', values: 0x8 }
      - { series: 'winnow_audit_findings{instance="a"}', values: 1x8 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="WinnowCopiesLost"}', value: 1 }
          - { labels: '{alertname="WinnowAuditFindings"}', value: 1 }

  - name: planned work pages nobody, until something else fails too
    interval: 1m
    input_series:
      - { series: winnow_ledger_reachable, values: 1x30 }
      - { series: winnow_healthy, values: 0x30 }
      - { series: winnow_only_planned_work, values: 1x20 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 27m
        exp_samples:
          - { labels: '{alertname="WinnowCopiesLost"}', value: 1 }

  - name: a dead node alerts until it is forgotten, unlike one that was drained or is back
    interval: 1m
    input_series:
      - { series: 'winnow_node_up{node="dead"}', values: 1x2 0x4 stale }
      - { series: 'winnow_node_gone_seconds{node="dead"}', values: _x8 300+60x55 }
      - { series: 'winnow_node_up{node="forgotten"}', values: 1x2 0x4 stale }
      - { series: 'winnow_node_gone_seconds{node="forgotten"}', values: _x8 300+60x5 stale }
      - { series: 'winnow_node_up{node="drained"}', values: 1x2 0 stale }
      - { series: 'winnow_node_up{node="back"}', values: 1x2 0x4 stale _x10 1x50 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="WinnowNodeDown", alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{node="dead"}', value: 1 }

  - name: a cluster on two racks alerts, though it is healthy, unless the third is under maintenance
    interval: 1m
    input_series:
      - { series: 'winnow_survives_rack_loss{cluster="two"}', values: 0x20 }
      - { series: 'winnow_survives_rack_loss{cluster="three"}', values: 1x20 }
      - { series: 'winnow_survives_rack_loss{cluster="planned"}', values: 0x20 }
      - { series: 'winnow_racks_in_maintenance{cluster="planned"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (cluster) (ALERTS{alertname="WinnowCannotLoseARack", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{cluster="two"}', value: 1 }

  - name: a filling disk pages while commits are still taken
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x30 }
      - { series: 'winnow_node_up{node="filling",role="store"}', values: 1x30 }
      - { series: 'winnow_node_up{node="steady",role="store"}', values: 1x30 }
      - { series: 'winnow_node_free_bytes{node="filling",role="store"}', values: 100000000000-500000000x30 }
      - { series: 'winnow_node_free_bytes{node="steady",role="store"}', values: 10000000000x30 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="WinnowDiskFilling",node="filling"}', value: 1 }

  - name: a detached set that stays in use alerts
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x4 }
      - { series: 'winnow_sets_kept_by_use{instance="a"}', values: 0 0 0 1 1 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="WinnowDetachedInUse"}', value: 1 }

  - name: damaged and lost bodies alert
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x4 }
      - { series: 'winnow_node_figure{node="s",name="store_damaged_reads"}', values: 0 0 3 3 3 }
      - { series: 'winnow_lost_bodies{instance="a"}', values: 0 0 0 1 1 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="WinnowBodiesDamaged"}', value: 1 }
          - { labels: '{alertname="WinnowBodiesLost"}', value: 1 }

  - name: a first damaged read alerts for an hour, though its counter never showed 0
    interval: 10m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x9 }
      - { series: 'winnow_node_figure{node="s",name="store_damaged_reads"}', values: _ _ 1x7 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="WinnowBodiesDamaged"})
        eval_time: 30m
        exp_samples:
          - { labels: '{node="s"}', value: 1 }
      - { expr: 'ALERTS{alertname="WinnowBodiesDamaged"}', eval_time: 90m, exp_samples: [] }

  - name: silence is an alarm
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="WinnowUnreachable"}', value: 1 }

  - name: a wrong index pages at once
    interval: 1m
    input_series:
      - { series: 'winnow_index_fault{instance="a"}', values: 0 0 1 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x2 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="WinnowIndexFault"}', value: 1 }

  - name: a large detach pages at once, and a window that stands still soon after
    interval: 1m
    input_series:
      - { series: 'winnow_detached_objects{instance="a"}', values: 5000 2000000x4 }
      - { series: 'winnow_window_stopped{instance="a"}', values: 0 1x4 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x5 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 0m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="WinnowLargeDetach"}', value: 1 }
          - { labels: '{alertname="WinnowWindowStopped"}', value: 1 }

  - name: a detach of much of a small database pages too
    interval: 1m
    input_series:
      - { series: 'winnow_detached_objects{instance="a"}', values: 5000x2 }
      - { series: 'winnow_largest_detach_ratio{instance="a"}', values: 0.1 0.9 0.9 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x2 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 0m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="WinnowLargeDetach"}', value: 1 }

  - name: one past stop of the window's clock does not go on firing, but a slow clock does
    interval: 1m
    input_series:
      - { series: 'winnow_window_delay_seconds{instance="a"}', values: 0x10 630x30 660+30x20 }
      - { series: 'winnow_window_stopped{instance="a"}', values: 0x62 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x62 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 22m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="WinnowWindowStopped"}', value: 1 }

  - name: commits that stay slowed fire
    interval: 1m
    input_series:
      - { series: 'winnow_write_limit{instance="a"}', values: 0 900 0 0 900 800 850 900 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x7 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 3m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="WinnowCommitsSlowed"}', value: 1 }

  - name: a clock that keeps stopping fires though the delay has levelled off
    interval: 1m
    input_series:
      - { series: 'winnow_window_delay_seconds{instance="a"}', values: 300x11 }
      - { series: 'winnow_window_stopped{instance="a"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="WinnowWindowStopped"}', value: 1 }

  - name: A backup stops, and then the ledger's leader changes
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x9 }
      - { series: 'winnow_backup_restorable{instance="a"}', values: 0 0 0 1 1 1 0 0 0 0 }
      - { series: 'winnow_backup_lag_seconds{instance="a"}', values: 60 120 180 1 70 130 0 0 0 0 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="WinnowBackupLagging"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="WinnowBackupSilent"}', value: 1 }

  - name: A standby's follower stops
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{instance="a"}', values: 1x3 }
      - { series: 'winnow_standby_lag_seconds{instance="a"}', values: 2 62 122 182 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 1m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="WinnowStandbyLagging"}', value: 1 }

  - name: a cluster that is well hides nothing of another, and gets none of its alerts
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{job="live"}', values: 0x10 }
      - { series: 'winnow_ledger_reachable{job="copy"}', values: 1x10 }
      - { series: 'winnow_window_stopped{job="live"}', values: 1x10 }
      - { series: 'winnow_window_stopped{job="copy"}', values: 0x10 }
      - { series: 'winnow_backup_restorable{job="live"}', values: 1 0x9 }
      - { series: 'winnow_backup_restorable{job="copy"}', values: 1x10 }
      - { series: 'winnow_reclaim_lag_seconds{job="live"}', values: 200x10 }
      - { series: 'winnow_reclaim_lag_seconds{job="copy"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="WinnowUnreachable",job="live"}', value: 1 }
          - { labels: '{alertname="WinnowWindowStopped",job="live"}', value: 1 }
          - { labels: '{alertname="WinnowBackupSilent",job="live"}', value: 1 }
          - { labels: '{alertname="WinnowLagging",job="live"}', value: 1 }

  - name: a cluster whose gateways are all gone alerts beside one that is well
    interval: 1m
    input_series:
      - { series: 'winnow_ledger_reachable{job="db",cluster="well"}', values: 1x130 }
      - { series: 'up{job="db",cluster="well"}', values: 1x130 }
      - { series: 'winnow_ledger_reachable{job="db",cluster="dead"}', values: 1x3 stale }
      - { series: 'up{job="db",cluster="dead"}', values: 1x3 0x126 }
      - { series: 'winnow_ledger_reachable{job="db",cluster="unlisted"}', values: 1x3 stale }
      - { series: 'up{job="something else"}', values: 0x130 }
    promql_expr_test:
      - expr: count by (cluster) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{cluster="dead"}', value: 1 }
          - { labels: '{cluster="unlisted"}', value: 1 }
      - expr: count by (cluster) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - { labels: '{cluster="dead"}', value: 1 }
