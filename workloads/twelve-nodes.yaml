# The latency of Hollowmere's point load without disk time or faults. Run it on tmpfs.
name: twelve-nodes
seed: 1
duration: 25s
warmup: 10s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 3s}
populations:
  - {name: payments, tenants: 2700, rate: 300000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
expect: {p50: 2200us, p99: 5ms}
