# An independent comparison of admission with 858226d1

A model that wrote none of the changes since 858226d1 tried to break them. It found two regressions, which are fixed:
[retained shares that filled a throttled disk](shares-on-throttled-disks.md#reverted-a-retained-share-is-bounded-again), and [imports that stopped in one shard](imports-with-shards.md#a-least-part-for-each-shard).

The other runs shared 3 to 7 cores of a busy machine. The new program is c5dbbbe7, or aec4ee94 for the moving floods on 3 nodes. No run refused a payment.
Each figure is the payments' p99 in ms, with the highest steal time of a second where that was over 10%.

| Workload | 858226d1 | New | Other results |
|---|---|---|---|
| `overload.yaml` at a scale of 0.4, on disks of 80 MB/s | 24.3 (20%), 20.9, 18.6 | 18.8, 48.6 (34%), 18.3 | Both follow the steal time. At the full scale, the generator lagged by 600 ms with both |
| `floods-together.yaml` | 15.4 | 12.6 | The worst second had 36.1 and 18.9 |
| `reservation.yaml` | 12.1 | 11.9 | Both deliver the reservation |
| `flood-leader-change.yaml` | 12.5, 16.8 (14%) | 14.5, 17.2 (19%) | The worst second had 18.6 and 26.8, against **22.8 and 33.3** at more steal time. That is not resolved |
| `capped-tenant.yaml` | 171, 71 | 383, 88, 31, 375 (21%) | c141ecf had 112 and 182. The slowest appends spend over 70% of their time in the generator, and under 1 ms in admission |
| 40 floods that run for 1.5 s in every 2.5, on kernel throttles | 30.8, with declared limits | 15.6, with measured limits | The imports get 26 and 27 MB/s |
| Floods and imports that move to other tenants every 2 s, with 9 shards | 16.8 | 15.3 | |
| The same on 6 nodes, with 4 shards | 17.9 | 13.8 | The imports get 9 to 15 and 26 to 50 MB/s |
| Imports of weights 1 and 30 beside floods, on 6 nodes with 4 shards | 15.6 | 16.6 | The imports get 10 and 42 MB/s, and no longer decay |
