# A tenant that is limited to 1 MB/s keeps 2,000 appends in flight on each of 100 clients. Run it on tmpfs.
name: capped-tenant
seed: 1
duration: 20s
warmup: 3s
cluster: {nodes: 3, zones: 3, groups: 1, retention_age: 5s, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 1, rate: 1000, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, in_share: true}
  - {name: capped, tenants: 1, limit_rate: 1MB/s, concurrency: 200000, record_bytes: 1024, tokens: per_tenant, clients: 100, active: [{from: 5s, to: 20s}]}
expect: {p99: 20ms, worst_window_p99: 20ms, min_goodput: {capped: 650/s}, max_node_rss: 1GiB}
