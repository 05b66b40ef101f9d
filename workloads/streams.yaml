# One tenant has 10 million streams. Each append writes to two of them, drawn uniformly, and checks both versions.
name: streams
seed: 1
duration: 40s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 1, retention_age: 5s, node_arguments: [--memory-limit=2GiB]}
populations:
  - {name: transfers, tenants: 1, streams: 10000000, rate: 15000, record_bytes: 500, records_per_append: 2, in_share: true}
expect: {p99: 20ms, max_node_rss: 2GiB}
variants:
  new-leader: # It has cached the versions as a follower.
    faults: [{at: 1s, kind: kill, target: "leader_of:1"}]
    populations.transfers.retry: {attempts: 10}
  saturated: # Its goodput should be 70% of that of saturated-without-streams.
    populations.transfers.rate: null
    populations.transfers.concurrency: 1024
    populations.transfers.in_share: false
    expect.p99: null
  saturated-without-streams:
    populations.transfers.streams: null
    populations.transfers.rate: null
    populations.transfers.concurrency: 1024
    populations.transfers.in_share: false
    expect.p99: null
