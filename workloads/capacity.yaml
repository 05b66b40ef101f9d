# The goodput of closed loops on nodes that lack CPU. Run it on tmpfs with --node-cores 2, and also with --admission none.
name: capacity
seed: 1
duration: 12s
warmup: 4s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 3s}
populations:
  - {name: surge, tenants: 2000, concurrency: 4, record_bytes: 1000}
