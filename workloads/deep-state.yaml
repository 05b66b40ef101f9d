# Fills one node with 200 million keys and small records, and then scores payments of the same tenants.
# The fill needs 130,000 appends per second to end in time. Run with --data-dir on tmpfs (about 30 GB).
name: deep-state
seed: 1
duration: 27m
warmup: 26m
cluster: {nodes: 1, zones: 1, groups: 16, disk: {fsync_latency: 1ms}}
populations:
  - {name: history, tenants: 750, concurrency: 5, max_appends: 200000000, record_bytes: 8, clients: 2, active: [{from: 0s, to: 1555s}]}
  - {name: payments, same_tenants_as: history, rate: 20000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 2, active: [{from: 1555s, to: 27m}], in_share: true}
expect: {p99: 20ms, worst_tenant_p99: 20ms, worst_window_p99: 20ms}
