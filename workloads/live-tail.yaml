# A tail follows every tenant and then stops, so that the report can tell its CPU from that of the writes. Run it on tmpfs.
name: live-tail
seed: 1
duration: 40s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s}
populations:
  - {name: payments, tenants: 750, rate: 75000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: projector, same_tenants_as: payments, class: tail, active: [{from: 0s, to: 25s}]}
expect: {p99: 20ms, min_goodput: {projector: 74000/s}}
variants:
  per-tenant: {populations.projector.tokens: per_tenant}
  saturated: # A closed loop, so that idle time does not count as the cost of a write.
    populations.payments.rate: null
    populations.payments.concurrency: 4
    populations.payments.in_share: false
    expect: {}
