# Imports decayed to 7% of the disks beside floods

Found by the [independent check](../independent-check-format-4.md). Floods should leave imports about a quarter of the spare capacity.
With 12 importers of weight 1 and 3 of weight 30 beside 24 floods, the imports' rate fell from 27 to 3 MB/s in 15 s, in one of two runs on disks of 100 MB/s. At 60 MB/s it fell in each run.

**Cause.** A leader [gives way](import-weight-ignored-across-leaders.md) to the neighbor with the lowest bulk rate per unit of weight, averaged over 200 ms. A light tenant gets under one chunk in that time, so the rates are noisy.
Each leader then mostly sees a lower rate than its own. That lowers all rates, which raises the noise, and the floods take what is freed. A trace had the factors of all three nodes near 0.1 at once.
The first guess was the division of the windows among shards, but one shard decays too.

**Fix.** A leader reports its rate divided by the integral part of its factor: what it would get without giving way. A leader that gives way therefore lowers no other, and the lowest stays near a factor of 1.

Three processes on six cores, 24 groups, modelled disks of 60 MB/s, 15 s after a warmup of 10 s. The runs with 9 shards alternated.

| Shards | Version | Imports, MB/s | Floods, MB/s | p99 of a light import of 128 KiB, s | Ratio for weights of 30:1 | Payments' p99, ms |
|---|---|---|---|---|---|---|
| 9 | Before | 3.8, 4.2, 10.0 | 48, 48, 5.7 | 14.8, 14.7, 3.7 | 33, 39, 13 | 16.9, 17.4, 75.8 |
| 9 | After | 20.9, 19.9, 21.4 | 33, 34, 33 | 1.2, 1.1, 1.0 | 29, 29, 29 | 12.5, 12.3, 13.8 |
| 1 | Before | 7.2 | 47 | 4.0 | 29 | 13.1 |
| 1 | After | 22.0 | 33 | 0.8 | 30 | 13.3 |

The third run before the fix stored a third of the others' sum, and was not traced. At 100 MB/s with 9 shards, one run after the fix had 31 MB/s of imports and a ratio of 23; the undecayed run before it had 27 for both.

| Option, in the unit test's model of three equal leaders | Part of their capacity |
|---|---|
| Before | 15% |
| Divide by the whole factor | 78% |
| **Divide by its integral part** | 83% |

In the simulator, with three nodes, nine shards and equal weights, the highest import of seconds 2 to 4 over the lowest was 1.6 to 6.0 before and 1.3 to 4.7 after, at six seeds.
On an earlier commit, the fix took that ratio at seed 1 from under 2 to 2.4. Leaders on different nodes still converge slowly.

**Test.** `TestLeadersWithNoisyBulkRatesDoNotAllGiveWay`.

**Not measured.** More than three nodes. There a leader no longer gives way to a neighbor whose rate is low only because of a third leader, on another disk.
