# One node has a billion random keys of trimmed records, and is killed under load. It needs 40 GB of disk.
# Run it with --node-argument=--memory-limit=2GiB.
name: billion-keys
seed: 1
duration: 60s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 10s}
populations:
  - name: payments
    tenants: 750
    rate: 75000
    skew: {zipf: 0.6}
    record_bytes: {median: 1000, sigma: 0.2}
    synthetic_keys: {count: 1000000000, node: 1}
    retry: {attempts: 10}
    in_share: true
faults:
  - {at: 20s, kind: kill, target: "node:1"}
expect:
  p99: 20ms
  skip: [{from: 19900ms, to: 21s}] # The election.
  max_refill: 3s
  max_node_rss: 2GiB
