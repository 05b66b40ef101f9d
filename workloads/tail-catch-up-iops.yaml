# tail-catch-up.yaml on modelled cloud disks. Run it on tmpfs (about 11 GB).
name: tail-catch-up-iops
seed: 1
duration: 40s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, disk: {fsync_latency: 1ms, bandwidth: 500MB/s, iops: 3000}}
populations:
  - {name: payments, tenants: 750, rate: 75000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: projector, same_tenants_as: payments, class: tail, clients: 1, active: [{from: 0s, to: 8s}, {from: 23s, to: 40s}]}
expect: {p99: 20ms, worst_window_p99: 20ms, max_catch_up: 15s}
