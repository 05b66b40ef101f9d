# Memory under floods and imports while one disk stalls, a node is paused, and then two disks stall.
# Run it on tmpfs with FAIRLOG_MEMORY_LIMIT=1GiB.
name: stalled-replicas
seed: 1
duration: 50s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s}
populations:
  - {name: payments, tenants: 500, weight: 4, rate: 5000, record_bytes: 1000, in_share: true}
  - {name: floods, tenants: 200, concurrency: 32, record_bytes: 60000, clients: 16}
  - {name: imports, tenants: 32, class: bulk, concurrency: 2, record_bytes: 8KiB, records_per_append: 1024}
faults:
  - {at: 5s, duration: 10s, kind: disk_stall, target: "node:1"}
  - {at: 20s, duration: 10s, kind: pause, target: "node:1"}
  - {at: 35s, duration: 10s, kind: disk_stall, target: "node:2"}
  - {at: 37s, duration: 8s, kind: disk_stall, target: "node:3"}
expect: {max_node_rss: 1GiB}
