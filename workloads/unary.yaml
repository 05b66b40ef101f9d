# The highest rate of calls that cannot be batched, from a client for each tenant. Run it on tmpfs with --tls.
name: unary
seed: 1
duration: 25s
warmup: 5s
cluster: {nodes: 3, zones: 3, groups: 16, retention_age: 5s}
populations:
  - {name: calls, tenants: 512, concurrency: 1, record_bytes: 1000, tokens: per_tenant, protocol: grpc}
variants:
  http: {populations.calls.protocol: http}
  sdk: {populations.calls.protocol: sdk}
  one-tenant: {populations.calls.tenants: 1, populations.calls.concurrency: 256}
  read: # Each call reads one record that was appended during the warmup.
    cluster.retention_age: 0s
    populations.calls.class: read
    populations.calls.read: {from: last_ack, max_bytes: 1}
    populations+: [{name: writers, same_tenants_as: calls, rate: 5000, record_bytes: 1000, active: [{from: 0s, to: 4s}]}]
  lookup:
    cluster.retention_age: 0s
    populations.calls.class: read
    populations.calls.read: {from: last_key}
    populations+: [{name: writers, same_tenants_as: calls, rate: 5000, record_bytes: 1000, active: [{from: 0s, to: 4s}]}]
  leader-change: # An open loop, whose clients must find the new leaders.
    populations.calls.concurrency: null
    populations.calls.rate: 10000
    populations.calls.in_share: true
    populations.calls.retry: {timeout: 1s, attempts: 6}
    faults+: [{at: 10s, duration: 3s, kind: kill, target: "leader_of:1", skip: 1s}]
    expect: {p99: 20ms, max_outage: 1s}
