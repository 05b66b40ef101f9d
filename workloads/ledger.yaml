# A ledger that keeps and reads every payment, beside imports and a slow zone. It writes about 25 GB to a real disk.
name: ledger
seed: 1
duration: 50s
warmup: 10s
cluster: {nodes: 12, zones: 3, groups: 64}
populations:
  - {name: payments, tenants: 2700, rate: 100000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: imports, tenants: 300, class: bulk, rate: 4, record_bytes: 8192, records_per_append: 1024}
  - {name: projector, same_tenants_as: payments, class: tail}
  - {name: import-projector, same_tenants_as: imports, class: tail, clients: 1}
faults:
  - {at: 15s, duration: 35s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_tenant_p99: 20ms, min_goodput: {imports: 22MB/s, projector: 99000/s, import-projector: 22MB/s}}
