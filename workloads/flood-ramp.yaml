# Open-loop floods grow within their shares until they exceed token-bucket disks. Run it on tmpfs.
name: flood-ramp
seed: 41
duration: 28s
warmup: 3s
cluster: {nodes: 3, zones: 3, groups: 12, retention_age: 3s, disk: {bandwidth: 80MB/s, iops: 3000, refill_interval: 100ms}}
populations:
  - {name: payments, tenants: 300, weight: 4, rate: 4000, skew: {zipf: 0.6}, record_bytes: 1000, in_share: true}
  - {name: floods, tenants: 50, rate: 7000, ramp: 8s, record_bytes: 16000, active: [{from: 4s, to: 28s}], retry: {timeout: 2s}}
expect: {p99: 20ms, worst_tenant_p99: 20ms, min_goodput: {floods: 40MB/s}}
