# 1,000 floods start at the same instant, beside payments. Run it on tmpfs.
name: floods-together
seed: 1
duration: 22s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s, disk: {fsync_latency: 1ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 500, weight: 10, rate: 10000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: floods, tenants: 1000, concurrency: 64, record_bytes: 1024, active: [{from: 10s, to: 22s}]}
expect: {p99: 20ms, worst_second_p99: 20ms, min_goodput: {floods: 70000/s}, max_node_rss: 1GiB}
