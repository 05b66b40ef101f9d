# The main job as its clients would send it, for separate machines: see scripts/benchmark-machines. Run it with --tls.
# Generators 0 to 5 carry the payments, with a client for each tenant and a tail, and 6 and 7 the imports.
name: main-job-tls
seed: 1
duration: 70s
warmup: 30s # Until the WAL reuses its segments.
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s}
populations:
  - {name: payments, tenants: 2700, weight: 10, rate: 300000, ramp: 10s, skew: {zipf: 0.7}, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, in_share: true, shards: [0, 1, 2, 3, 4, 5]}
  - {name: projector, same_tenants_as: payments, class: tail, shards: [0, 1, 2, 3, 4, 5]}
  - {name: imports, tenants: 300, class: bulk, rate: 8, record_bytes: 8192, records_per_append: 1024, tokens: per_tenant, shards: [6, 7]}
faults:
  - {at: 20s, kind: fsync_delay, delay: 150ms, target: "zone:b"}
expect: {p99: 20ms}
