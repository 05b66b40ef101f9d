# Payments over 1,000 connections, beside an open-loop flood that ignores retry-after and many small closed loops.
# Run with --data-dir on tmpfs.
name: hostile-clients
seed: 4
duration: 30s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 8, retention_age: 5s, disk: {fsync_latency: 1ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 300, weight: 4, class: point, rate: 6000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, clients: 333, in_share: true}
  - name: flood
    tenants: 6
    class: point
    rate: 120000
    record_bytes: 1024
    retry: {timeout: 1s, attempts: 3, honor_retry_after: false}
    active: [{from: 8s, to: 18s}]
    in_share: false
  - {name: crowd, tenants: 400, class: point, concurrency: 4, record_bytes: 1024, active: [{from: 20s, to: 30s}], in_share: false}
faults: []
expect: {p99: 20ms, worst_window_p99: 20ms, min_goodput: {flood: 30000/s, crowd: 30000/s}}
