name: step
seed: 42
duration: 10s
warmup: 2s
cluster: {nodes: 3, zones: 3, groups: 12, retention_age: 2s}
populations:
  - {name: before, tenants: 5, rate: 300, skew: {zipf: 0.6}, record_bytes: 16000, active: [{from: 0s, to: 4s}]}
  - {name: payments, tenants: 5, same_tenants_as: before, rate: 9500, skew: {zipf: 0.6}, record_bytes: 16000, in_share: true, active: [{from: 4s, to: 10s}]}
expect: {p99: 20ms}
