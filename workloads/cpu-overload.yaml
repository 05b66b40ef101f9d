# Open-loop demand of 3 times a capacity of 100,000/s, of which 85% must be stored. Run it on tmpfs with --node-cores 2,
# and with a --scale of the best goodput of capacity.yaml over 100,000/s.
name: cpu-overload
seed: 1
duration: 15s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 3s}
populations:
  - {name: payments, tenants: 700, weight: 4, rate: 5000, record_bytes: 1000, in_share: true}
  - {name: surge, tenants: 2000, rate: 295000, skew: {zipf: 0.6}, record_bytes: 1000}
expect: {p99: 20ms, min_goodput: {surge: 80000/s}, max_node_rss: 1GiB}
