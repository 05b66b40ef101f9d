name: neighbors
seed: 44
duration: 20s
warmup: 3s
cluster: {nodes: 3, zones: 3, groups: 12, retention_age: 3s, disk: {bandwidth: 80MB/s, iops: 3000, refill_interval: 100ms}}
populations:
  - {name: payments, tenants: 300, weight: 4, rate: 4000, skew: {zipf: 0.6}, record_bytes: 1000, in_share: true, retry: {timeout: 1s, attempts: 6}}
  - {name: floods, tenants: 24, concurrency: 24, record_bytes: 16000, active: [{from: 4s, to: 20s}]}
  - {name: imports, tenants: 3, class: bulk, concurrency: 1, record_bytes: 8192, records_per_append: 512, active: [{from: 4s, to: 20s}], retry: {attempts: 6}}
expect: {p99: 20ms}
variants:
  refill: {faults+: [{at: 8s, kind: wipe, target: "node:2"}]}
  slow: {faults+: [{at: 5s, kind: fsync_delay, delay: 150ms, target: "zone:b"}, {at: 10s, duration: 1s, kind: kill, target: "node:1"}]}
