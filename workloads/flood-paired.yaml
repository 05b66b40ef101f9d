# flood.yaml in pairs of periods, with its slow zone in all of them, for a real disk or machines whose latency varies.
name: flood-paired
seed: 1
warmup: 10s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s}
pairs: {neighbors: [imports, light, heavy]}
populations:
  - {name: payments, tenants: 2500, weight: 10, rate: 60000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true, shards: [0]}
  - {name: imports, tenants: 244, class: bulk, rate: 12, record_bytes: 8192, records_per_append: 1024, shards: [1]}
  - &flood {name: light, tenants: 128, weight: 1, concurrency: 256, record_bytes: 1024, shards: [1]}
  - {<<: *flood, name: heavy, weight: 3}
faults:
  - {at: 0s, kind: fsync_delay, delay: 150ms, target: "zone:b"}
expect:
  paired: {p99: 20ms, goodput_ratio: {of: heavy, to: light, min: 2.55, max: 3.45}}
variants:
  five-machines: # Three nodes, a generator for the payments and one for their neighbors.
    cluster.nodes: 3
    cluster.groups: 16
    populations.payments.tenants: 675
    populations.payments.rate: 75000
    populations.imports.tenants: 61
    populations.imports.rate: 3
    populations.light.tenants: 32
