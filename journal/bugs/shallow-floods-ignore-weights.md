# Shallow closed loops get equal rates whatever their weights

**Open.** A closed loop whose outstanding appends only just exceed its fair part waits for under 4 ms, so it establishes its rate. Once no tenant waits, every share grows, and weights divide nothing.
Such floods count as payments, so they also take the imports' quarter of a throttled disk.

| Weights of 1 and 3; MB/s of each class | Depths that fail | Depths that pass |
|---|---|---|
| Model, a FIFO disk of 125 MB/s, 36 tenants each, 1 KB | 12: 58 and 59. 14: 33 to 39, and 78 to 83 | From 20: 29 and 86 |
| Model, 250 MB/s with flushes of 3 ms | 32: 84 to 99, and 138 to 154 | 64: 59 and 177 |
| Kernel throttles of 125 MiB/s, 32 tenants each, 4 KB, with imports | 2: 45 and 45, imports 6. 3: 7 to 20, and 46 to 78, imports 1 | 5: 14 to 19, and 42 to 52 |

At smaller depths, the heavy floods cannot use their part. The payers' p99 was 8 to 18 ms in all of these.

**Attempts.** None changed the first and third rows enough to be kept. [The journal](../overload.md#a-second-attempt) names their commit.

| Tried | Model at depth 12; throttles at depth 2 |
|---|---|
| A leader without a queue also gives way to a neighbor's lower fair rate | 52 to 58, and 59 to 65 |
| A queue during half of a tick counts as contention | 52 to 54, and 63 to 65 |
| An append beyond the fair rate establishes no rate | 50 and 67; with both of the above, 41 and 41 |
| An append beyond the share establishes a rate only if it waits under 1 ms | 47 and 70 |
| A grant is divided by the weights that were served beyond their shares, waiting or not | 30 and 49, but 44 and 50 after a pause of a second |
| Also, a share that grew beside a backlog is not kept | 17 to 37, and 37 to 51; the same after a pause |

One rule was kept: on a throttled disk, a share does not grow beyond the grant per recently waiting weight. At depth 3 it replaced equal rates, and a payers' p99 of 14 to 18 ms in a second, by the third row and 6 to 14 ms.

**Cause.** A share follows a tenant's recent rate, and nothing tells a closed loop from a payer. [A rewrite that tried](../admission.md) refused payers.

**Expected to fail.** `TestShallowFloodsShareByWeight`.
