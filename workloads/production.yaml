# One quarter of Hollowmere's load as it would run in production, with every disturbance at once. Run it on tmpfs with --tls.
name: production
seed: 41
duration: 40s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 16, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 1000MB/s, iops: 16000}}
populations:
  - {name: payments, tenants: 675, weight: 10, rate: 75000, skew: {zipf: 0.7}, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, in_share: true}
  - {name: imports, tenants: 75, class: bulk, rate: 13, record_bytes: 8192, records_per_append: 1024, tokens: per_tenant}
  - {name: flood, tenants: 25, concurrency: 256, record_bytes: 1024, tokens: per_tenant, retention: {age: 5s}, active: [{from: 15s, to: 35s}]}
  - {name: projector, same_tenants_as: payments, class: tail}
faults:
  - {at: 20s, duration: 20s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_tenant_p99: 20ms, worst_window_p99: 20ms, min_goodput: {imports: 90MB/s, projector: 74000/s}}
