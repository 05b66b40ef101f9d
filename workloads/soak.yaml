# Leaders change for half an hour beside floods and imports. No node restarts, so a leak of credits or memory accumulates.
# The keys are ordered, because the filters of random ones grow by design. Run it on tmpfs.
name: soak
seed: 1
duration: 1800s
warmup: 15s
cluster: {nodes: 3, zones: 3, groups: 24, retention_age: 5s, disk: {fsync_latency: 1ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 500, weight: 10, rate: 10000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, keys: ordered, retry: {timeout: 1s, attempts: 6}, in_share: true}
  - {name: floods, tenants: 96, concurrency: 64, record_bytes: 4096, keys: ordered}
  - {name: imports, tenants: 24, class: bulk, rate: 1, record_bytes: 8192, records_per_append: 1024, keys: ordered, retry: {timeout: 60s, attempts: 3}}
faults:
  - {at: 90s, duration: 2s, kind: pause, target: "leader_of:1", skip: 2s, repeat: {count: 27, period: 60s}}
  - {at: 110s, duration: 2s, kind: partition, target: "leader_of:2", skip: 2s, repeat: {count: 27, period: 60s}}
  - {at: 130s, duration: 2s, kind: fsync_stall, target: "leader_of:3", skip: 2s, repeat: {count: 27, period: 60s}}
expect:
  p99: 20ms
  max_outage: 1500ms
  min_leader_changes: 1000
  recovery: {population: floods, before: {from: 30s, to: 90s}, after: {from: 1740s, to: 1800s}, min_ratio: 0.95}
  memory_growth: {before: {from: 300s, to: 600s}, after: {from: 1390s, to: 1690s}, max_ratio: 1.1}
