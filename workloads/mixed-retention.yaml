# 30 minutes of payments whose tenants keep their records for different times. Disk use and memory must
# stay flat, apart from the keys and the tenants that never trim. Run with --data-dir on tmpfs (about 7 GB).
name: mixed-retention
seed: 1
duration: 30m
warmup: 20s
cluster: {nodes: 3, zones: 3, groups: 16, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: keep-10s, tenants: 400, retention: {age: 10s}, rate: 6000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 1, in_share: true}
  - {name: keep-60s, tenants: 250, retention: {age: 60s}, rate: 2800, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 1, in_share: true}
  - {name: keep-1MB, tenants: 90, retention: {bytes: 1MB}, rate: 1000, skew: {zipf: 0.6}, record_bytes: 1000, clients: 1, in_share: true}
  - {name: never-trim, tenants: 5, retention: {}, rate: 200, record_bytes: {median: 1000, sigma: 0.2}, clients: 1, in_share: true}
  - {name: imports, tenants: 5, retention: {age: 30s}, class: bulk, rate: 0.5, record_bytes: 8KiB, records_per_append: 1024, clients: 1}
expect: {p99: 20ms, worst_tenant_p99: 20ms, max_node_rss: 1GiB}
