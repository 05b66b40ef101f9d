# Reads of a few old records, beside payments, large cold reads and a flood. Run it on tmpfs (about 14 GB).
name: small-reads
seed: 1
duration: 30s
warmup: 15s
cluster: {nodes: 3, zones: 3, groups: 16, disk: {fsync_latency: 1ms, bandwidth: 200MB/s}}
populations:
  - {name: history, tenants: 500, rate: 30000, record_bytes: 1000, active: [{from: 0s, to: 5s}]}
  - {name: payments, tenants: 200, weight: 4, rate: 5000, record_bytes: 1000, in_share: true}
  - {name: flood, tenants: 16, concurrency: 256, record_bytes: 1000, active: [{from: 5s, to: 30s}]}
  - {name: replays, same_tenants_as: flood, tenants: 8, class: read, concurrency: 1, clients: 1, active: [{from: 22s, to: 30s}]}
  - {name: lookups, same_tenants_as: history, class: read, rate: 500, read: {max_bytes: 1000}, active: [{from: 14s, to: 30s}], in_share: true}
expect: {p99: 20ms}
