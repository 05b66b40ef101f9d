# Payments beside neighbors that cost processors, reads or retries instead of disk writes. Run a variant, on tmpfs.
# Without one, it has the payments alone.
name: other-neighbors
seed: 1
duration: 50s
warmup: 10s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s, zone_rtt: 1ms, disk: {fsync_latency: 1ms, bandwidth: 400MB/s, iops: 16000}}
populations:
  - {name: payments, tenants: 2500, weight: 10, rate: 100000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, retry: {timeout: 1s, attempts: 6}, in_share: true}
expect: {p99: 20ms, worst_tenant_p99: 20ms, worst_window_p99: 20ms}
variants:
  tiny-appends:
    populations+: [{name: flood, tenants: 256, concurrency: 256, record_bytes: 16, clients: 8, active: [{from: 15s, to: 50s}]}]
    expect.min_goodput.flood: 100000/s
  catch-up-readers: # Readers page through whole logs, and tails start 25 s behind, while a node refills. It needs about 25 GB.
    cluster.retention_age: 0s
    populations+:
      - {name: readers, same_tenants_as: payments, tenants: 128, class: read, concurrency: 1, retry: {attempts: 3}, active: [{from: 25s, to: 50s}]}
      - {name: projector, same_tenants_as: payments, class: tail, active: [{from: 25s, to: 50s}]}
    faults+: [{at: 30s, kind: wipe, target: "node:1", skip: 1s}]
    expect.max_refill: 20s
    expect.min_goodput.readers: 50MB/s
  retry-storm: # Clients with a short timeout resend at once, while leaders are killed.
    populations+: [{name: storm, tenants: 256, rate: 200000, record_bytes: 1024, clients: 32, retry: {timeout: 100ms, attempts: 20, honor_retry_after: false}}]
    faults+:
      - {at: 15s, duration: 3s, kind: kill, target: "leader_of:1", skip: 1s}
      - {at: 25s, duration: 3s, kind: kill, target: "leader_of:2", skip: 1s}
      - {at: 35s, duration: 5s, kind: kill, target: "zone:c", skip: 1s}
    expect.max_outage: 1s
    expect.min_goodput.storm: 50000/s
