# A node loses its disk while it takes a production node's writes, none of which expire. Its rebuild must end under that
# load: the groups have a quorum without node 2 only if it has. Run with --data-dir on tmpfs (about 26 GB).
name: rebuild-full-load
seed: 1
duration: 100s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 16, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 750, rate: 75000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 2, retry: {attempts: 10}, in_share: true}
faults:
  - {at: 20s, kind: wipe, target: "node:1"}
  - {at: 92s, duration: 4s, kind: kill, target: "node:2"}
expect: {max_outage: 1500ms, min_goodput: {payments: 74000/s}}
