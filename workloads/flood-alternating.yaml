# A quarter of flood.yaml. The same payments run alone and beside floods and imports in turn. Run it with scripts/throttled-bench.
name: flood-alternating
seed: 1
duration: 39s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s}
populations:
  - {name: alone, tenants: 625, weight: 10, rate: 15000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true, active: [{from: 0s, to: 10s}, {from: 22s, to: 27s}]}
  - {name: beside, tenants: 625, same_tenants_as: alone, rate: 15000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true, active: [{from: 10s, to: 22s}, {from: 27s, to: 39s}]}
  - {name: imports, tenants: 3, class: bulk, concurrency: 1, record_bytes: 8192, records_per_append: 1024, active: [{from: 10s, to: 21s}, {from: 27s, to: 39s}]}
  - {name: light, tenants: 32, weight: 1, concurrency: 256, record_bytes: 1024, active: [{from: 10s, to: 21s}, {from: 27s, to: 39s}]}
  - {name: heavy, tenants: 32, weight: 3, concurrency: 256, record_bytes: 1024, active: [{from: 10s, to: 21s}, {from: 27s, to: 39s}]}
expect: {p99: 20ms, worst_tenant_p99: 20ms, goodput_ratio: {of: heavy, to: light, min: 2.55, max: 3.45}}
