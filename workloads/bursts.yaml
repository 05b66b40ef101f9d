# Steeply skewed payments arrive in bursts of 4 times their mean rate, beside imports. Two nodes' disks turn slow in turn.
name: bursts
seed: 2
duration: 35s
warmup: 5s
cluster: {nodes: 6, zones: 3, groups: 16, retention_age: 5s}
populations:
  - name: payments
    tenants: 600
    class: point
    rate: 20000
    skew: {zipf: 1.1}
    arrival: {burst: {period: 2s, duty: 0.25}}
    record_bytes: {median: 1000, sigma: 0.2}
    in_share: true
  - name: imports
    tenants: 20
    class: bulk
    concurrency: 1
    record_bytes: 8192
    records_per_append: 1024
    in_share: false
faults:
  - {at: 10s, duration: 8s, kind: fsync_delay, delay: 30ms, target: "node:1"}
  - {at: 24s, duration: 2s, kind: fsync_stall, target: "node:4"}
expect: {p99: 20ms, worst_tenant_p99: 20ms, min_goodput: {imports: 80MB/s}}
