# A node with 5 GB loses its disk, and is refilled under the same load. Run it on tmpfs (about 26 GB).
name: refill
seed: 1
duration: 100s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 16, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 750, rate: 75000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, retry: {attempts: 10}, in_share: true}
faults:
  - {at: 62s, kind: wipe, target: "node:1"}
expect:
  p99: 20ms
  worst_window_p99: 20ms
  skip: [{from: 61900ms, to: 63s}] # The election.
  max_refill: 35s
