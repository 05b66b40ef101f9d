# 200 tenants write 1.5 GB, interleaved, and wait until it is sorted. One reader then replays a tenant on the idle
# cluster, and later 50 readers run beside payments. Run with --data-dir on tmpfs (about 7 GB).
name: cold-replay
seed: 1
duration: 170s
warmup: 100s
cluster: {nodes: 3, zones: 3, groups: 8, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: history, tenants: 200, concurrency: 8, max_appends: 1500000, record_bytes: 1000, clients: 1, active: [{from: 0s, to: 60s}]}
  - {name: replay, same_tenants_as: history, tenants: 1, class: read, concurrency: 1, read: {max_bytes: 4MiB}, clients: 1, active: [{from: 100s, to: 115s}]}
  - {name: payments, tenants: 200, rate: 5000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 1, active: [{from: 120s, to: 170s}], in_share: true}
  - {name: readers, same_tenants_as: history, tenants: 50, class: read, concurrency: 1, clients: 2, active: [{from: 130s, to: 170s}]}
expect: {p99: 20ms, worst_window_p99: 20ms, min_goodput: {replay: 200MB/s}}
