# 6,000 clients with a token each, a third of which must find a new leader and connect to it. Run it on tmpfs with --tls.
name: reconnecting-clients
seed: 1
duration: 20s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 10s, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 3000, rate: 30000, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, clients: 6000, retry: {attempts: 5}, in_share: true}
faults:
  - {at: 10s, duration: 10s, kind: kill, target: "node:1"}
expect: {max_outage: 1s, max_node_rss: 1GiB}
