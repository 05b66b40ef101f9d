# Payments over 2.5 GB of history, of which the first tenant has 2 GB. Run it on a cluster with two nodes in one zone, and after
# the warmup drain one of them and move that tenant. docs/storage.md has the commands.
name: relocation
seed: 1
duration: 170s
warmup: 45s
cluster: {nodes: 4, zones: 3, groups: 8, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 200, rate: 4000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 1, retry: {attempts: 10}, in_share: true}
  - {name: history, same_tenants_as: payments, concurrency: 8, max_appends: 500000, record_bytes: 1000, clients: 1, active: [{from: 0s, to: 43s}]}
  - {name: imports, same_tenants_as: payments, tenants: 1, class: bulk, concurrency: 2, max_appends: 240, record_bytes: 8KiB, records_per_append: 1024, clients: 1, active: [{from: 0s, to: 43s}]}
expect: {p99: 20ms, worst_window_p99: 20ms}
