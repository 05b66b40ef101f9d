# A closed loop must get 98% of its reservation beside 100 floods. An append of 1,024 bytes costs 1,296, so 20 MB/s is
# 15,432 appends per second. Run it on tmpfs.
name: reservation
seed: 1
duration: 22s
warmup: 7s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s, disk: {fsync_latency: 1ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 200, weight: 10, rate: 4000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: reserved, tenants: 1, reserved_rate: 20MB/s, concurrency: 512, record_bytes: 1024}
  - {name: floods, tenants: 100, concurrency: 256, record_bytes: 1024}
expect: {p99: 20ms, min_goodput: {reserved: 15124/s}, max_node_rss: 1GiB}
