# Slow but wide disks and distant zones, with a flood and imports. Run with --data-dir on tmpfs.
name: distant-zones
seed: 5
duration: 30s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 8, retention_age: 5s, zone_rtt: 3ms, disk: {fsync_latency: 4ms, bandwidth: 1000MB/s}}
populations:
  - {name: payments, tenants: 300, weight: 10, class: point, rate: 15000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: flood, tenants: 16, class: point, concurrency: 512, record_bytes: 1024, in_share: false}
  - {name: imports, tenants: 8, class: bulk, concurrency: 1, record_bytes: 8192, records_per_append: 1024, in_share: false}
faults:
  - {at: 12s, duration: 10s, kind: fsync_delay, delay: 150ms, target: "zone:c"}
expect: {p99: 20ms, min_goodput: {flood: 50000/s, imports: 30MB/s}}
