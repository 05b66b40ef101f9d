# main-job.yaml as it would run in production, for 10 minutes. Run it with --tls, and give the nodes an --archive-url.
name: main-job-production
seed: 1
warmup: 40s
cluster: {nodes: 12, zones: 3, groups: 64}
pairs: {count: 26, neighbors: [imports, floods]}
populations:
  - {name: payments, tenants: 2700, weight: 10, rate: 300000, ramp: 10s, skew: {zipf: 0.7}, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, in_share: true, shards: [0, 1, 2, 3, 4, 5]}
  - {name: projector, same_tenants_as: payments, class: tail}
  - {name: imports, tenants: 200, class: bulk, rate: 12, record_bytes: 8192, records_per_append: 1024, tokens: per_tenant, shards: [6, 7]}
  - {name: floods, tenants: 100, concurrency: 256, record_bytes: 1024, tokens: per_tenant, retention: {age: 5s}, shards: [6, 7]}
faults:
  - {at: 20s, kind: fsync_delay, delay: 150ms, target: "zone:b"}
expect:
  paired: {p99: 20ms}
