# three-nodes.yaml with the default retention, so that every record takes the full storage path. Run it on tmpfs (about 28 GB).
name: three-nodes-retained
seed: 1
duration: 20s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 64}
populations:
  - {name: payments, tenants: 2700, rate: 400000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
expect: {p99: 20ms, worst_tenant_p99: 20ms}
