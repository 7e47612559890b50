# For promtool test rules: each alert fires for the trouble that it names, and not for its likeness.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: WeirNodeDown
    interval: 15s
    input_series:
      - series: up{job="weir", instance="bad"}
        values: 1 0x9
      - series: up{job="weir", instance="ok"}
        values: 1 0 1x9
      - series: up{job="other", instance="ok"}
        values: 0x9
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{instance="bad", job="weir"}', value: 1}

  - name: WeirRangesNotServed
    interval: 15s
    input_series:
      - series: weir_owner_ranges_without_quorum{instance="bad"}
        values: 2 0 2 0 2 0 2 0 2 0 2 0 2
      - series: weir_owner_ranges_without_quorum{instance="ok"}
        values: 0x9 5 0x9
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirWritesRefused
    interval: 15s
    input_series:
      - series: weir_owner_writes_refused_total{instance="a", reason="disk"}
        values: 0+9x40
      - series: weir_owner_writes_refused_total{instance="b", reason="disk"}
        values: 0+9x40
      - series: weir_owner_writes_refused_total{instance="a", reason="pace"}
        values: 0x17 900x20
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{reason="disk"}', value: 1}

  - name: WeirComputeNodeFlooded
    interval: 15s
    input_series:
      - series: weir_resp_refused_total{instance="bad", reason="memory"}
        values: 0+9x40
      - series: weir_resp_refused_total{instance="ok", reason="store"}
        values: 0+9x40
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{instance="bad", reason="memory"}', value: 1}

  - name: WeirWritesLate
    interval: 15s
    input_series:
      - series: weir_owner_wait_seconds_count{instance="bad", operation="write"}
        values: 0+10000x99
      - series: weir_owner_wait_seconds_bucket{instance="bad", operation="write", le="0.05"}
        values: 0+9980x99
      - series: weir_owner_wait_seconds_count{instance="ok", operation="write"}
        values: 0+10000x99
      - series: weir_owner_wait_seconds_bucket{instance="ok", operation="write", le="0.05"}
        values: 0+9995x99
      - series: weir_owner_wait_seconds_count{instance="idle", operation="write"}
        values: 0x99
      - series: weir_owner_wait_seconds_bucket{instance="idle", operation="write", le="0.05"}
        values: 0x99
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad", operation="write"}', value: 1}

  - name: WeirReplicaLagging
    interval: 15s
    input_series:
      - series: weir_owner_replicas_behind{instance="a", replica="away"}
        values: 3x99
      - series: weir_owner_replicas_behind{instance="a", replica="ok"}
        values: 3x20 0x79
      - series: weir_owner_replica_lag_bytes{instance="a", replica="ok"}
        values: 1e6x99
      - series: weir_owner_replica_lag_bytes{instance="a", replica="slow"}
        values: 4e7x99
      - series: weir_owner_replica_lag_bytes{instance="b", replica="slow"}
        values: 4e7x99
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{replica="away"}', value: 1}
          - {labels: '{replica="slow"}', value: 1}

  - name: WeirCopiesUnsound
    interval: 15s
    input_series:
      - series: weir_replica_copies{instance="bad", state="damaged"}
        values: 1x99
      - series: weir_replica_copies{instance="ok", state="sound"}
        values: 9x99
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad", state="damaged"}', value: 1}

  - name: WeirCopiesDiffer
    interval: 15s
    input_series:
      - series: weir_owner_replicas_differing{instance="a", replica="bad"}
        values: 1x9
      - series: weir_owner_replicas_differing{instance="a", replica="ok"}
        values: 0x9
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{replica="bad"}', value: 1}

  - name: WeirCopiesShareAZone
    interval: 1m
    input_series:
      - series: weir_planner_ranges_sharing_a_zone{job="bad", instance="a"}
        values: 9x15 0x20
      - series: weir_planner_ranges_sharing_a_zone{job="bad", instance="b"}
        values: 0x15 9x20
      - series: weir_planner_ranges_sharing_a_zone{job="ok", instance="a"}
        values: 9x20 0x15
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - {labels: '{job="bad"}', value: 1}

  - name: WeirNoRoomForRepair
    interval: 1m
    input_series:
      - series: weir_planner_irreplaceable_nodes{job="bad", instance="a"}
        values: 2x35
      - series: weir_planner_irreplaceable_nodes{job="ok", instance="a"}
        values: 2x20 0x15
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - {labels: '{job="bad"}', value: 1}

  - name: WeirDiskFilling
    interval: 15s
    input_series:
      - series: weir_replica_disk_room_bytes{instance="bad"}
        values: 14x40
      - series: weir_replica_disk_limit_bytes{instance="bad"}
        values: 100x40
      - series: weir_replica_disk_room_bytes{instance="ok"}
        values: 16x40
      - series: weir_replica_disk_limit_bytes{instance="ok"}
        values: 100x40
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirFlushesBehind
    interval: 15s
    input_series:
      - series: weir_pool_used_bytes{instance="bad", use="log"}
        values: 70x40
      - series: weir_pool_limit_bytes{instance="bad", use="log"}
        values: 100x40
      - series: weir_pool_used_bytes{instance="ok", use="files"}
        values: 100x40
      - series: weir_pool_limit_bytes{instance="ok", use="files"}
        values: 100x40
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{instance="bad", use="log"}', value: 1}

  - name: WeirFailoversRepeat
    interval: 15s
    input_series:
      - series: weir_owner_failovers_total{instance="bad"}
        values: 0x9 2x9 4x9 6x9 8x9
      - series: weir_owner_failovers_total{instance="ok"}
        values: 0x9 150x40
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirFeedLogDropped
    interval: 15s
    input_series:
      - series: weir_feed_log_early_drops_total{instance="bad"}
        values: 0+1x9
      - series: weir_feed_log_early_drops_total{instance="ok"}
        values: 5x9
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirEtcdFailing
    interval: 15s
    input_series:
      - series: weir_etcd_trouble{instance="a", reason="full"}
        values: 1x40
      - series: weir_etcd_trouble{instance="b", reason="full"}
        values: 0x40
      - series: weir_etcd_trouble{instance="a", reason="no_leader"}
        values: 0x25 1x15
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{reason="full"}', value: 1}

  - name: WeirEtcdFilling
    interval: 15s
    input_series:
      - series: weir_etcd_used_bytes{instance="a", job="bad"}
        values: 70x99
      - series: weir_etcd_quota_bytes{instance="a", job="bad"}
        values: 100x99
      - series: weir_etcd_used_bytes{instance="a", job="ok"}
        values: 99x20 6x79
      - series: weir_etcd_quota_bytes{instance="a", job="ok"}
        values: 100x99
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{job="bad"}', value: 1}

  - name: WeirCertificateExpiring
    interval: 15s
    input_series:
      - series: weir_tls_certificate_expiry_timestamp_seconds{instance="bad"}
        values: 1.2e6x9
      - series: weir_tls_certificate_expiry_timestamp_seconds{instance="ok"}
        values: 1.3e6x9
      - series: weir_tls_certificate_expiry_timestamp_seconds{instance="plain"}
        values: 0x9
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirFileRefused
    interval: 15s
    input_series:
      - series: weir_refused_files{instance="bad"}
        values: 1x9
      - series: weir_refused_files{instance="mended"}
        values: 1 1 0x7
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirClockGap
    interval: 15s
    input_series:
      - series: weir_replica_clock_gap_seconds{instance="bad"}
        values: 3600-15x9
      - series: weir_replica_clock_gap_seconds{instance="ok"}
        values: 0x5 30 15 0 0
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirBackupBehind
    interval: 15s
    input_series:
      - series: weir_backup_lag_seconds{instance="bad"}
        values: 3+15x9
      - series: weir_backup_lag_seconds{instance="ok"}
        values: 3x6 12 2 4
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}

  - name: WeirSecondaryBehind
    interval: 15s
    input_series:
      - series: weir_secondary_lag_seconds{instance="bad"}
        values: 3+15x9
      - series: weir_secondary_lag_seconds{instance="ok"}
        values: 3x6 20 2 4
    promql_expr_test:
      - expr: sum without (alertname, alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}
