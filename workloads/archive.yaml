# Three nodes archive every record for 30 minutes. Run it with --archive-url; the bucket receives about 29 GB.
name: archive
seed: 1
duration: 1800s
warmup: 10s
cluster: {nodes: 3, zones: 3, groups: 16}
populations:
  - {name: payments, tenants: 750, rate: 15000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
expect: {p99: 20ms}
