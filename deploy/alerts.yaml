# Prometheus alert rules. They assume that the scrape job is named fairlog. docs/runbook.md has a procedure for each.
groups:
  - name: fairlog
    rules:
      - alert: FairlogNodeDown
        expr: up{job="fairlog"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: FairlogMostNodesDown
        expr: avg by (job) (up{job="fairlog"}) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes can be scraped"
          description: They are down, or their certificates or the scrape token have expired.

      - alert: FairlogGroupHasNoLeader
        expr: max by (job, group) (fairlog_group_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader"

      - alert: FairlogCommitsStalled
        expr: max by (job, group) (fairlog_group_can_commit) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} cannot commit: most of its replicas are stalled, lagging or unreachable"

      - alert: FairlogAppendsFailing
        expr: |
          sum by (job) (rate(fairlog_refusals_total{reason=~"UNAVAILABLE|LEADERSHIP_LOST|DISK_FULL|INTERNAL"}[1m]))
            > 0.01 * sum by (job) (rate(fairlog_appends_total[1m]))
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} appends per second fail for a cause in the cluster, over 1% of all"

      # It counts tenants, so the fast appends of a busy tenant cannot hide a quiet tenant's miss.
      - alert: FairlogLatencyTargetMissed
        expr: sum by (job) (fairlog_tenants{condition="latency_target_missed"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tenants miss the latency target with appends that are within their share"
          description: "`fairlog tenant usage --from 5m --summary` lists them first."

      - alert: FairlogTenantOverQuota
        expr: sum by (job) (fairlog_tenants{condition="quota_exceeded"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Appends of {{ $value }} tenants are refused at their storage quota"
          description: "`fairlog status` names them."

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

      # The second condition is that of disk_nearly_full: a disk under 20 GiB refuses appends with over 10% free.
      - alert: FairlogDiskNearlyFull
        expr: |
          fairlog_disk_free_bytes / fairlog_disk_total_bytes < 0.10
            or (fairlog_disk_free_bytes / fairlog_disk_total_bytes < 1 / 6 and fairlog_disk_free_bytes < 4 * 2^30)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free"
          description: Trim logs, set retention or storage quotas, or add nodes.

      - alert: FairlogArchiveLagging
        expr: fairlog_archive_lag_seconds > 8 * fairlog_archive_interval_seconds
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }} of groups that {{ $labels.instance }} leads"
          description: A restore would lose them, and the disks fill meanwhile. `fairlog status` has the cause.

      - alert: FairlogErasureOverdue
        expr: fairlog_oldest_unerased_log_seconds > 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not erased a log that was dropped {{ $value | humanizeDuration }} ago"

      # One version has one checksum, so more checksums than versions show a difference.
      - alert: FairlogMetadataDiverged
        expr: |
          count by (job) (count_values by (job) ("value", fairlog_metadata_checksum))
            > count by (job) (count_values by (job) ("value", fairlog_metadata_version))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Nodes have different metadata at one version, so a tenant can get two logs
          description: Change no tenant. `fairlog status` names the nodes.

      # The metric has the severity label.
      - alert: FairlogNodeProblem
        expr: fairlog_node_problems{severity!="info", kind!="archive_lagging"} > 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}"
          description: "`fairlog status` describes it."

      # last_over_time, because a node with an expired certificate cannot be scraped on a new connection.
      - alert: FairlogCertificateExpired
        expr: last_over_time(fairlog_certificate_expiry_timestamp_seconds[7d]) < time() and on (job, instance) up
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expired at {{ $value | humanizeTimestamp }}"

      - alert: FairlogCertificateExpiring
        expr: fairlog_certificate_expiry_timestamp_seconds < time() + 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} is valid until {{ $value | humanizeTimestamp }}"

      - alert: FairlogTokenExpiring
        expr: min by (job, token_id, tenant) (fairlog_token_expiry_timestamp_seconds)
        labels: {severity: warning}
        annotations:
          summary: "Token {{ $labels.token_id }} is in use, and valid until {{ $value | humanizeTimestamp }}"
