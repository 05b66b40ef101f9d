# Floods continue while a node is killed, returns and takes back its leaderships. Run it on tmpfs.
name: flood-leader-change
seed: 1
duration: 35s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s, disk: {fsync_latency: 1ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 500, weight: 10, rate: 10000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, retry: {timeout: 1s, attempts: 6}, in_share: true}
  - {name: floods, tenants: 128, concurrency: 256, record_bytes: 1024}
faults:
  - {at: 10s, duration: 1s, kind: kill, target: "leader_of:1"}
expect:
  p99: 20ms
  worst_second_p99: 20ms
  skip: [{from: 9900ms, to: 11s}] # The election.
  max_outage: 1s
  min_goodput: {floods: 60000/s}
  max_node_rss: 1GiB
