# Half of all writes go to the tenants of three of the 12 nodes. Automatic moves begin after a minute; watch them with
# 'fairlog balance status'. Run with --data-dir on tmpfs.
name: hot-triple
seed: 1
duration: 120s
warmup: 10s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: everywhere, tenants: 2250, rate: 20000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: hot, tenants: 750, on_node: 1, rate: 10000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
expect: {p99: 20ms}
