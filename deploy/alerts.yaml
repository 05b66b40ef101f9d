# Prometheus alert rules. They assume that the scrape job is named fairlog.
groups:
  - name: fairlog
    rules:
      - alert: FairlogNodeDown
        expr: up{job="fairlog"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: FairlogGroupHasNoLeader
        expr: max by (job, group) (fairlog_group_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader"

      - alert: FairlogSlowDisk
        expr: avg_over_time(fairlog_disk_slow[2m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow"
          description: A second impaired replica in one of its groups would delay commits.

      - alert: FairlogUnrepairedDamage
        expr: fairlog_damaged_appends > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged appends that it cannot repair"
          description: Its log names the tenant and offsets. Bring the other replicas of that group back.

      - alert: FairlogDiskDamagesData
        expr: increase(fairlog_repaired_appends_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged appends"
          description: Check the disk and the memory of that node.

      - alert: FairlogLaggingReplica
        expr: sum by (job, peer) (fairlog_lagging_replicas) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.peer }} has {{ $value }} lagging or unreachable replicas"
          description: Run `fairlog node safe-to-stop` before stopping any other node.

      - alert: FairlogLatencyTargetMissed
        expr: fairlog_in_share_latency_seconds{quantile="0.99"} > 0.020
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "In-share p99 commit latency on {{ $labels.instance }} is {{ $value | humanizeDuration }}, above 20ms"

      - alert: FairlogDiskNearlyFull
        expr: fairlog_disk_free_bytes / fairlog_disk_total_bytes < 0.10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free"
          description: Trim logs, set retention or storage quotas, or add nodes.
