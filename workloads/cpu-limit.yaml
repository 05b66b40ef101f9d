# 1 KB writes with no imports and no disk in the way. Run with --data-dir on tmpfs (about 40 GB).
name: cpu-limit
seed: 1
duration: 30s
warmup: 12s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 3s}
populations:
  - name: payments
    tenants: 2700
    weight: 1
    class: point
    rate: 600000
    skew: {zipf: 0.6}
    arrival: poisson
    record_bytes: {median: 1000, sigma: 0.2}
    in_share: true
faults: []
expect: {p99: 20ms, worst_tenant_p99: 20ms}
