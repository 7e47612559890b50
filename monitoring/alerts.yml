# Prometheus alert rules for a cluster that is scraped as the job "weir". See docs/monitoring.md.
groups:
  - name: weir
    rules:
      - alert: WeirNodeDown
        expr: up{job="weir"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start it. If it is gone for good, run weir node lost NAME.

      - alert: WeirRangesNotServed
        # A closed range is given up and tried again every few seconds.
        expr: max_over_time(weir_owner_ranges_without_quorum[1m]) > 0
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "Ranges of {{ $labels.instance }} have no quorum."
          action: Run weir status, which names the memory nodes to bring back.

      - alert: WeirWritesRefused
        expr: sum without (instance) (rate(weir_owner_writes_refused_total[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Writes keep getting BUSY, for the reason {{ $labels.reason }}."
          action: Run weir status, and look the reason up in docs/monitoring.md.

      - alert: WeirComputeNodeFlooded
        expr: rate(weir_resp_refused_total{reason!="store"}[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Redis clients send {{ $labels.instance }} more than it can take."
          action: Spread the load over more connections and compute nodes, or add a node.

      - alert: WeirWritesLate
        expr: |
          1 - rate(weir_owner_wait_seconds_bucket{operation="write", le="0.05"}[5m])
            / ignoring (le) rate(weir_owner_wait_seconds_count{operation="write"}[5m]) > 0.001
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over one write in 1,000 waits more than 50 ms at {{ $labels.instance }}."
          action: >-
            If weir_journal_commit_seconds is high too, give the journals a device of their own.
            If weir_loop_stalls_total rises, read the stalls in the logs, and add CPU.

      - alert: WeirReplicaLagging
        expr: |
          sum without (instance) (weir_owner_replicas_behind) > 0
          or sum without (instance) (weir_owner_replica_lag_bytes) > 64 * 2^20
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is behind, so some writes have only two copies."
          action: Check its disk and network. If it cannot be mended, drain it or declare it lost.

      - alert: WeirCopiesUnsound
        expr: weir_replica_copies{state!="sound"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Copies on {{ $labels.instance }} stay {{ $labels.state }}."
          action: Run weir status, which names the cause and the way out.

      - alert: WeirCopiesDiffer
        expr: |
          sum without (instance) (max_over_time(weir_owner_replicas_differing[2m])) > 0
          or label_replace(increase(weir_replica_outvoted_total[1h]), "replica", "$1", "instance", "(.*)") > 0
        labels: {severity: critical}
        annotations:
          summary: "Copies on {{ $labels.replica }} have held other rows than their peers."
          action: Run weir status, which names the ranges and the way out. Check the machine's memory.

      - alert: WeirCopiesShareAZone
        expr: max without (instance) (weir_planner_ranges_sharing_a_zone) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Ranges have two copies in one zone, so the loss of that zone would close them."
          action: Stop no zone. Run weir status, which says whether a zone needs another memory node.

      - alert: WeirNoRoomForRepair
        expr: max without (instance) (weir_planner_irreplaceable_nodes) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "If a memory node were lost, the others would lack the room to replace its copies."
          action: Add a memory node, delete keys, free disk space or raise --disk-limit.

      - alert: WeirDiskFilling
        expr: weir_replica_disk_room_bytes < 0.15 * weir_replica_disk_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk left for puts."
          action: Add a memory node, delete keys, free disk space or raise --disk-limit.

      - alert: WeirFlushesBehind
        expr: weir_pool_used_bytes{use="log"} > 0.65 * weir_pool_limit_bytes{use="log"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The pool of {{ $labels.instance }} is so full of log that writes are slowed."
          action: Its disk is too slow for the load. Add a memory node, or write less.

      - alert: WeirFailoversRepeat
        expr: changes(weir_owner_failovers_total[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps taking over the ranges of silent nodes."
          action: >-
            If no node crashed, look for stalls of the lease loops in the logs. Give the nodes
            CAP_SYS_NICE, or raise --lease-timeout.

      - alert: WeirFeedLogDropped
        expr: increase(weir_feed_log_early_drops_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep the change feed's log for all of --feed-retention."
          action: Give it more disk or add a memory node, or else shorten the retention. Its log has the cause.

      - alert: WeirEtcdFailing
        expr: max without (instance) (weir_etcd_trouble) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "etcd fails the nodes' calls, or is about to, for the reason {{ $labels.reason }}."
          action: Restart no node, as it could not start. Run weir status, which names the way out.

      - alert: WeirEtcdFilling
        expr: max without (instance) (weir_etcd_used_bytes / weir_etcd_quota_bytes) > 0.6
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "etcd uses over 60% of its quota, although the nodes compact it."
          action: Delete other programs' keys from it, or raise its --quota-backend-bytes.

      - alert: WeirCertificateExpiring
        expr: (weir_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate in {{ $labels.flag }} of {{ $labels.instance }} has under 14 days left."
          action: Renew it, as docs/security.md describes.

      - alert: WeirFileRefused
        expr: weir_refused_files > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has refused a changed file with credentials, and runs on the old one."
          action: Mend the file that its log names, and do not restart it before.

      - alert: WeirClockGap
        expr: weir_replica_clock_gap_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The time by which keys expire is {{ $value }} s off the clock of {{ $labels.instance }}."
          action: Set any wrong clock right. If all are right, as after a long stop, run weir clock accept.

      - alert: WeirBackupBehind
        # A backup that has stopped shows as WeirNodeDown. A lag below 0 means a wrong clock.
        expr: abs(weir_backup_lag_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A disaster now would lose {{ $value }} s of the keys that {{ $labels.instance }} backs up."
          action: Read its log. If it only lacks speed, share the backup among more processes.

      - alert: WeirSecondaryBehind
        expr: weir_secondary_lag_seconds > 15
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The secondary cluster of {{ $labels.instance }} is {{ $value }} s behind its primary."
          action: See that the backup runs, and read the log of each weir restore --follow.
