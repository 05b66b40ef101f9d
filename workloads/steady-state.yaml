# One node keeps every record for 13 minutes, and a tail reads them all. It needs about 60 GB of a real disk.
name: steady-state
seed: 1
duration: 780s
warmup: 10s
cluster: {nodes: 1, zones: 1, groups: 16}
populations:
  - {name: payments, tenants: 750, rate: 60000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: projector, same_tenants_as: payments, class: tail, clients: 1}
expect: {p99: 20ms, worst_window_p99: 20ms, min_goodput: {projector: 59500/s}}
