# A quarter of flood.yaml in pairs of periods, on token-bucket disks. Run it on tmpfs, or with scripts/throttled-bench.
name: isolation
seed: 1
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s, disk: {bandwidth: 125MiB/s, iops: 3000, refill_interval: 100ms}}
pairs: {neighbors: [imports, light, heavy]}
populations:
  - {name: payments, tenants: 625, weight: 10, rate: 15000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: imports, tenants: 3, class: bulk, concurrency: 1, record_bytes: 8192, records_per_append: 1024}
  - &flood {name: light, tenants: 32, weight: 1, concurrency: 256, record_bytes: 1024}
  - {<<: *flood, name: heavy, weight: 3}
expect:
  p99: 20ms
  worst_tenant_p99: 20ms
  paired: {p99: 20ms, min_goodput: 60MB/s, goodput_ratio: {of: heavy, to: light, min: 2.55, max: 3.45}}
variants: # An override of light also applies to heavy.
  depth-1: # One append in flight keeps no queue that weights could divide.
    populations.light.concurrency: 1
    expect.paired.goodput_ratio: null
  depth-32:
    populations.light.concurrency: 32
  small-records: # An append's fixed cost exceeds its payload, so the payload has no floor.
    populations.light.record_bytes: 100
    expect.paired.min_goodput: null
  large-records:
    populations.light.record_bytes: 60000
    populations.light.concurrency: 32
  equal-weights:
    populations.payments.weight: 1
    populations.heavy.weight: 1
    expect.paired.goodput_ratio: {of: heavy, to: light, min: 0.85, max: 1.15}
  slow-zone:
    faults+: [{at: 0s, kind: fsync_delay, delay: 150ms, target: "zone:b"}]
  retained: # Each byte is written twice, which leaves the neighbors a third. It needs about 40 GB.
    cluster.retention_age: 0s
    expect.paired.min_goodput: 20MB/s
  leader-change: # The killed node also catches up beside the floods.
    populations.payments.retry: {timeout: 1s, attempts: 6}
    populations.imports.retry: {attempts: 6}
    faults+:
      - {pair: 2, at: 3s, duration: 1s, kind: kill, target: "leader_of:1", skip: 1s}
      - {pair: 6, at: 3s, duration: 1s, kind: kill, target: "leader_of:2", skip: 1s}
    expect.max_outage: 1s
    expect.paired.min_goodput: 45MB/s # Less two catch-ups.
  degraded-disk: # Every disk loses 60% of its bandwidth during the first flood.
    faults+: [{pair: 1, at: 3s, kind: disk_bandwidth, rate: 50MiB/s, target: all, skip: 2s}]
    expect.paired.min_goodput: 20MB/s
  quick: # 26 s, for development. It checks only the absolute limits.
    warmup: 4s
    pairs.count: 2
    pairs.period: 4s
    pairs.drain: 1s
    expect.paired: null
