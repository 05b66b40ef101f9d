name: neighbors
seed: 44
duration: 24s
warmup: 12s
cluster: {nodes: 3, zones: 3, groups: 12, retention_age: 3s, disk: {bandwidth: 100MB/s}}
populations:
  - {name: payments, tenants: 300, weight: 4, rate: 4000, skew: {zipf: 0.6}, record_bytes: 1000, in_share: true, retry: {timeout: 1s, attempts: 6}}
  - {name: floods, tenants: 24, concurrency: 24, record_bytes: 16000, active: [{from: 12s, to: 24s}]}
  - {name: imports, tenants: 3, class: bulk, concurrency: 1, record_bytes: 8192, records_per_append: 512, active: [{from: 12s, to: 24s}], retry: {attempts: 6}}
expect: {p99: 20ms}
faults: [{at: 1s, kind: kill, target: "node:2"}, {at: 4s, kind: kill, target: "node:3"}]
