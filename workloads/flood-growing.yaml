# One tenant grows in a minute to 1.5 times what the disks can store, beside a slow zone. Run it on tmpfs.
name: flood-growing
seed: 1
duration: 70s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s, disk: {fsync_latency: 3ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 500, weight: 10, rate: 10000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: flood, tenants: 1, rate: 45000, ramp: 60s, record_bytes: 4096, retry: {timeout: 2s}, active: [{from: 5s, to: 70s}]}
faults:
  - {at: 1s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_second_p99: 20ms, min_goodput: {flood: 60MB/s}, max_node_rss: 1GiB}
