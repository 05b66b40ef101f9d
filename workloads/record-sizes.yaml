# Records from 30 bytes to the limit of an append, with readers, on small disks. Run with --data-dir on tmpfs.
name: record-sizes
seed: 3
duration: 30s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 8, retention_age: 5s, zone_rtt: 1ms, disk: {fsync_latency: 0.2ms, bandwidth: 125MB/s}}
populations:
  - {name: payments, tenants: 200, class: point, rate: 5000, skew: {zipf: 0.8}, record_bytes: {median: 1000, sigma: 1}, in_share: true}
  - {name: tiny, tenants: 200, class: point, rate: 20000, record_bytes: 30, keys: ordered, in_share: true}
  - {name: large, tenants: 20, class: point, rate: 100, record_bytes: 60000, in_share: true}
  - {name: readers, same_tenants_as: payments, tenants: 50, class: read, rate: 1000, read: {from: last_ack, max_bytes: 65536}, in_share: true}
  - {name: imports, same_tenants_as: payments, tenants: 4, class: bulk, concurrency: 2, record_bytes: 16777216, in_share: false}
  - {name: fragments, tenants: 4, class: bulk, concurrency: 1, record_bytes: 20, records_per_append: 65536, in_share: false}
faults:
  - {at: 12s, duration: 10s, kind: fsync_delay, delay: 150ms, target: "leader_of:1"}
expect: {p99: 20ms, min_goodput: {imports: 15MB/s}}
