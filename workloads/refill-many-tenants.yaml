# A refill of 30,000 small logs from disks with few operations per second. Run it on tmpfs.
name: refill-many-tenants
seed: 5
duration: 85s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, zone_rtt: 1ms, node_arguments: [--memory-limit=2GiB], disk: {fsync_latency: 1ms, bandwidth: 125MB/s, iops: 3000}}
populations:
  - {name: payments, tenants: 30000, rate: 10000, record_bytes: 200, keys: ordered, in_share: true}
faults:
  - {at: 55s, kind: wipe, target: "node:3"}
expect: {max_refill: 15s}
