# 100,000 clients, each with its own tenant, token and connection, while a node restarts. Run it on tmpfs with --tls.
# The two nodes that take over its clients need 12,500 connections each, and so a limit of 32,000 file descriptors.
name: many-connections
seed: 48
duration: 60s
warmup: 15s
generators: 8
cluster: {nodes: 12, zones: 3, groups: 256, retention_age: 10s, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}, node_arguments: [--memory-limit=4GiB]}
populations:
  - {name: payments, tenants: 100000, rate: 100000, ramp: 5s, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, retry: {timeout: 2s, attempts: 5}, in_share: true}
faults:
  - {at: 30s, duration: 5s, kind: kill, target: "node:7", skip: 1s}
expect: {p99: 20ms, max_outage: 1s, max_refill: 20s, max_node_rss: 4GiB}
