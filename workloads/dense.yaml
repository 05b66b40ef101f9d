# Most of Hollowmere's payments on three nodes, from 2,700 clients, all retained and read. Run it on tmpfs with --tls.
name: dense
seed: 42
duration: 30s
warmup: 8s
cluster: {nodes: 3, zones: 3, groups: 64}
populations:
  - {name: payments, tenants: 2700, rate: 250000, skew: {zipf: 0.7}, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, in_share: true}
  - {name: projector, same_tenants_as: payments, class: tail}
expect: {p99: 20ms, worst_tenant_p99: 20ms, min_goodput: {projector: 245000/s}}
