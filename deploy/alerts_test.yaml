# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: each alert fires only for the impaired series
    interval: 1m
    input_series:
      - {series: 'up{job="fairlog", instance="impaired"}', values: 0+0x10}
      - {series: 'up{job="fairlog", instance="healthy"}', values: 1x10}
      - {series: 'up{job="fairlog", instance="third"}', values: 1x10}
      - {series: 'fairlog_group_has_leader{instance="impaired", group="1"}', values: 0+0x10}
      - {series: 'fairlog_group_has_leader{instance="impaired", group="2"}', values: 0+0x10}
      - {series: 'fairlog_group_has_leader{instance="healthy", group="2"}', values: 1x10}
      - {series: 'fairlog_disk_slow{instance="impaired"}', values: 1x10}
      - {series: 'fairlog_disk_slow{instance="healthy"}', values: 0+0x10}
      - {series: 'fairlog_lagging_replicas{peer="3"}', values: 2x10}
      - {series: 'fairlog_lagging_replicas{peer="2"}', values: 0+0x10}
      - {series: 'fairlog_group_can_commit{instance="impaired", group="3"}', values: 0+0x10}
      - {series: 'fairlog_group_can_commit{instance="healthy", group="2"}', values: 1x10}
      - {series: 'fairlog_tenants{instance="impaired", condition="latency_target_missed"}', values: 1x10}
      - {series: 'fairlog_tenants{instance="healthy", condition="quota_exceeded"}', values: 0+0x10}
      - {series: 'fairlog_tenants{instance="healthy", condition="throttled"}', values: 50x10}
      - {series: 'fairlog_damaged_appends{instance="impaired"}', values: 1x10}
      - {series: 'fairlog_damaged_appends{instance="healthy"}', values: 0+0x10}
      - {series: 'fairlog_repaired_appends_total{instance="impaired"}', values: 0+1x10}
      - {series: 'fairlog_repaired_appends_total{instance="healthy"}', values: 5x10}
      - {series: 'fairlog_node_problems{instance="impaired", kind="clock_skew", severity="warning"}', values: 1x10}
      - {series: 'fairlog_node_problems{instance="impaired", kind="archive_lagging", severity="critical"}', values: 1x10}
      - {series: 'fairlog_archive_lag_seconds{instance="impaired"}', values: 0+60x10}
      - {series: 'fairlog_archive_lag_seconds{instance="healthy"}', values: 25x10}
      - {series: 'fairlog_archive_interval_seconds{instance="impaired"}', values: 15x10}
      - {series: 'fairlog_archive_interval_seconds{instance="healthy"}', values: 15x10}
      - {series: 'fairlog_certificate_expiry_timestamp_seconds{job="fairlog", instance="impaired"}', values: 60 stale}
      - {series: 'fairlog_certificate_expiry_timestamp_seconds{job="fairlog", instance="removed"}', values: 60 stale}
      - {series: 'fairlog_certificate_expiry_timestamp_seconds{job="fairlog", instance="healthy"}', values: 3000000x10}
      - {series: 'fairlog_disk_free_bytes{instance="impaired"}', values: 5x10}
      - {series: 'fairlog_disk_free_bytes{instance="healthy"}', values: 50x10}
      - {series: 'fairlog_disk_total_bytes{instance="impaired"}', values: 100x10}
      - {series: 'fairlog_disk_total_bytes{instance="healthy"}', values: 100x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FairlogNodeDown"}', value: 1}
          - {labels: '{alertname="FairlogGroupHasNoLeader"}', value: 1}
          - {labels: '{alertname="FairlogSlowDisk"}', value: 1}
          - {labels: '{alertname="FairlogLaggingReplica"}', value: 1}
          - {labels: '{alertname="FairlogLatencyTargetMissed"}', value: 1}
          - {labels: '{alertname="FairlogDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="FairlogCommitsStalled"}', value: 1}
          - {labels: '{alertname="FairlogUnrepairedDamage"}', value: 1}
          - {labels: '{alertname="FairlogDiskDamagesData"}', value: 1}
          - {labels: '{alertname="FairlogNodeProblem"}', value: 1}
          - {labels: '{alertname="FairlogArchiveLagging"}', value: 1}
          - {labels: '{alertname="FairlogCertificateExpired"}', value: 1}
  - name: a small disk alerts before it refuses appends
    interval: 1m
    input_series:
      - {series: 'fairlog_disk_free_bytes{instance="small"}', values: 1300000000x10}
      - {series: 'fairlog_disk_total_bytes{instance="small"}', values: 10000000000x10}
      - {series: 'fairlog_disk_free_bytes{instance="large"}', values: 13000000000x10}
      - {series: 'fairlog_disk_total_bytes{instance="large"}', values: 100000000000x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FairlogDiskNearlyFull", instance="small"}', value: 1}
  - name: diverged metadata and an overdue erasure alert, and a node that only lags does not
    interval: 1m
    input_series:
      - {series: 'fairlog_metadata_version{job="split", instance="a"}', values: 5x10}
      - {series: 'fairlog_metadata_version{job="split", instance="b"}', values: 5x10}
      - {series: 'fairlog_metadata_checksum{job="split", instance="a"}', values: 1x10}
      - {series: 'fairlog_metadata_checksum{job="split", instance="b"}', values: 2x10}
      - {series: 'fairlog_metadata_version{job="lag", instance="a"}', values: 5x10}
      - {series: 'fairlog_metadata_version{job="lag", instance="b"}', values: 4x10}
      - {series: 'fairlog_metadata_checksum{job="lag", instance="a"}', values: 1x10}
      - {series: 'fairlog_metadata_checksum{job="lag", instance="b"}', values: 2x10}
      - {series: 'fairlog_oldest_unerased_log_seconds{job="lag"}', values: 80000x10}
      - {series: 'fairlog_oldest_unerased_log_seconds{job="overdue"}', values: 90000x10}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FairlogMetadataDiverged", job="split"}', value: 1}
          - {labels: '{alertname="FairlogErasureOverdue", job="overdue"}', value: 1}
