# many-clients.yaml with 3,000 clients, each with the token of one tenant. Run it on tmpfs with --tls.
name: tenant-tokens
seed: 1
duration: 50s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 10s, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 400MB/s}}
populations:
  - {name: payments, tenants: 2700, rate: 100000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, tokens: per_tenant, in_share: true}
  - {name: imports, tenants: 300, class: bulk, rate: 12, record_bytes: 8192, records_per_append: 1024, tokens: per_tenant}
faults:
  - {at: 15s, duration: 35s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_tenant_p99: 20ms, worst_window_p99: 20ms, min_goodput: {imports: 85MB/s}}
