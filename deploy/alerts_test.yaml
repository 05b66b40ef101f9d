# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: each alert fires only for the impaired series
    interval: 1m
    input_series:
      - {series: 'up{job="fairlog", instance="impaired"}', values: 0+0x10}
      - {series: 'up{job="fairlog", instance="healthy"}', values: 1x10}
      - {series: 'fairlog_group_has_leader{instance="impaired", group="1"}', values: 0+0x10}
      - {series: 'fairlog_group_has_leader{instance="impaired", group="2"}', values: 0+0x10}
      - {series: 'fairlog_group_has_leader{instance="healthy", group="2"}', values: 1x10}
      - {series: 'fairlog_disk_slow{instance="impaired"}', values: 1x10}
      - {series: 'fairlog_disk_slow{instance="healthy"}', values: 0+0x10}
      - {series: 'fairlog_lagging_replicas{peer="3"}', values: 2x10}
      - {series: 'fairlog_lagging_replicas{peer="2"}', values: 0+0x10}
      - {series: 'fairlog_in_share_latency_seconds{instance="impaired", quantile="0.99"}', values: 0.03x10}
      - {series: 'fairlog_in_share_latency_seconds{instance="healthy", quantile="0.99"}', values: 0.01x10}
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
