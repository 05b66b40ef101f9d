# Clients that write to every node. The variants have the same load for each node, and a client for every three nodes.
name: scale-out
seed: 1
duration: 50s
warmup: 18s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 3s}
populations:
  - {name: payments, tenants: 3000, rate: 300000, ramp: 8s, skew: {zipf: 0.5}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
expect: {p99: 20ms}
variants:
  48-nodes: {cluster.nodes: 48, cluster.groups: 256, populations.payments.tenants: 12000, populations.payments.rate: 1200000, populations.payments.clients: 16}
