# Hollowmere's rate from 100,000 active tenants, with imports, a slow zone and then a restart. Run it on tmpfs.
name: many-tenants
seed: 47
duration: 90s
warmup: 15s
cluster: {nodes: 12, zones: 3, groups: 256, retention_age: 10s, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 400MB/s, iops: 16000}}
populations:
  - {name: payments, tenants: 99700, rate: 300000, ramp: 5s, skew: {zipf: 0.7}, record_bytes: {median: 1000, sigma: 0.2}, retry: {timeout: 1s, attempts: 5}, in_share: true}
  - {name: imports, tenants: 300, class: bulk, rate: 8, record_bytes: 8192, records_per_append: 1024, retry: {timeout: 60s, attempts: 3}}
faults:
  - {at: 20s, duration: 15s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
  - {at: 50s, duration: 10s, kind: kill, target: "node:7"}
expect: {p99: 20ms, worst_window_p99: 20ms, skip: [{from: 50s, to: 51s}], max_outage: 500ms, max_refill: 20s, min_goodput: {imports: 50MB/s}}
