# A tail reads 1.1 GB of interleaved appends after a restart has emptied the caches. The report has the disk reads per
# 1,000 records. Run it on tmpfs (about 4 GB).
name: cold-read
seed: 1
duration: 36s
warmup: 21s
cluster: {nodes: 3, zones: 3, groups: 16, disk: {fsync_latency: 1ms, bandwidth: 500MB/s}}
populations:
  - {name: history, tenants: 750, rate: 75000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, active: [{from: 0s, to: 15s}]}
  - {name: projector, same_tenants_as: history, class: tail, clients: 1, active: [{from: 21s, to: 36s}]}
faults:
  - {at: 17s, kind: kill, target: "zone:a"}
  - {at: 17s, kind: kill, target: "zone:b"}
  - {at: 17s, kind: kill, target: "zone:c"}
expect: {max_catch_up: 15s}
