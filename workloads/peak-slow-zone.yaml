# Payments and imports at twice Hollowmere's rate, on three nodes with fast disks. A slow zone starts and ends at the peak. Run it on tmpfs.
name: peak-slow-zone
seed: 46
duration: 45s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 64, retention_age: 3s, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 2000MB/s}}
populations:
  - {name: payments, tenants: 2700, rate: 600000, ramp: 5s, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: imports, tenants: 300, class: bulk, rate: 12, record_bytes: 8192, records_per_append: 1024}
faults:
  - {at: 15s, duration: 15s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_tenant_p99: 20ms, worst_window_p99: 20ms, min_goodput: {imports: 80MB/s}}
