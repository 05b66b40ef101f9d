# The main job at full size, for separate machines: see scripts/benchmark-machines. Generators 0 to 3 carry the payments, and 4 and 5 their neighbors.
name: main-job
seed: 1
warmup: 30s # Until the WAL reuses its segments.
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s}
pairs: {neighbors: [imports, floods]}
populations:
  - {name: payments, tenants: 2700, weight: 10, rate: 300000, ramp: 10s, skew: {zipf: 0.7}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true, shards: [0, 1, 2, 3]}
  - {name: imports, tenants: 200, class: bulk, rate: 12, record_bytes: 8192, records_per_append: 1024, shards: [4, 5]}
  - {name: floods, tenants: 100, concurrency: 256, record_bytes: 1024, shards: [4, 5]}
faults:
  - {at: 20s, kind: fsync_delay, delay: 150ms, target: "zone:b"}
expect:
  paired: {p99: 20ms}
