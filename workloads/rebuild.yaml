# Each node in turn loses its disk and is refilled with over 2 GB, beside payments. In the end every record and key of
# the history has been copied at least once. Run with --data-dir on tmpfs (about 10 GB).
name: rebuild
seed: 1
duration: 170s
warmup: 40s
cluster: {nodes: 3, zones: 3, groups: 8, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 200, rate: 4000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 1, retry: {attempts: 10}, in_share: true}
  - {name: history, same_tenants_as: payments, concurrency: 8, max_appends: 1000000, record_bytes: 1000, clients: 1, active: [{from: 0s, to: 38s}]}
  - {name: imports, same_tenants_as: payments, tenants: 2, class: bulk, concurrency: 1, max_appends: 128, record_bytes: 8KiB, records_per_append: 1024, clients: 1, active: [{from: 0s, to: 38s}]}
faults:
  - {at: 45s, kind: wipe, target: "node:1"}
  - {at: 85s, kind: wipe, target: "node:2"}
  - {at: 125s, kind: wipe, target: "node:3"}
expect:
  p99: 20ms
  worst_window_p99: 20ms
  skip: [{from: 44s, to: 46s}, {from: 84s, to: 86s}, {from: 124s, to: 126s}] # The elections.
  max_refill: 35s
