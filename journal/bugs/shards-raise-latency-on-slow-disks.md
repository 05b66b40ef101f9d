# With several shards, floods and imports delay payments more on a slow disk

**Found by** a model that tested real processes. Shards are the default from four cores on, so it was a regression since 2c5a5ba7. Most of it is fixed.

**Symptom.** Three nodes have 16 groups and modelled FIFO disks. 400 payers write 8 MB/s, beside 32 floods of 32 appends of 6 KB and three imports.
One run each at edfd81c1, two at a time on six cores of a busy host:

| Disks | Nodes | Payers' p99 in ms | Imports in MB/s | Floods in MB/s |
|---|---|---|---|---|
| 60 MB/s | 2c5a5ba7 | 20 | 17 | 27 |
| | 1 shard | 22 | 18 | 26 |
| | 3 shards | 34 | 9 | 33 |
| | 5 shards | 38 | 11 | 27 |
| 125 MB/s | 2c5a5ba7 | 27 | 25 | 48 |
| | 5 shards | 29 | 13 | 73 |

**Causes.** A trace of the windows showed three.

1. Each shard's least over-share window was that of the whole node: 120 KB at a baseline of 6 ms. `getGrowthRate` divided the least rate, but took the larger of that and what the in-share band leaves, whose rate is undivided while no queue stands.
2. The floods of every shard had the whole additive increase, while an import kept a third of only its own shard's floods.
3. In a probe, each shard sent one item, so 15 chunks became the baseline. The least windows grew with it, until no backlog was left to detect.

**Fix.** The shards divide the least rate and the initial window. Their paths to the same replicas (`siblingPaths`) divide the least sizes and the additive increase, and take turns in the probes.
The first guess, that the one item of each window was the main cause, was wrong for real processes: without the first change, the others left 42 ms.

Runs of 14 s at 60 MB/s, two at a time on seven cores of a busy host. The last column is the simulated test, with 40 MB/s and an import in each of 15 groups:

| Shards | Changes | Payers' p99 in ms | Imports in MB/s | Floods in MB/s | Simulated p99 in ms |
|---|---|---|---|---|---|
| 1 | None | 18 | 20 | 27 | 20 |
| 5 | None | 39 | 15 | 27 | Payments late |
| 5 | The least rate is divided | 18 | 7 | 41 | 73 |
| 5 | And the additive increase | 16 | 11 | 38 | 80 |
| 5 | And imports keep a third of all floods | 17 | 18 | 30 | |
| 5 | And the initial window is divided | | | | 43 |
| 5 | And turns in probes, whose window is divided | 15, 20 | 20, 19 | 27, 28 | 14 |
| 3 | All | 16, 16 | 19, 20 | 28, 28 | 34 |

At 125 MB/s, five shards now have 14 ms and imports of 44 MB/s, against 16 and 47 with one. `noisy-step.yaml` with four shards has the same p99 as before.
With 32 imports at 60 MB/s, a nearly final version left them 11 MB/s with five shards, against 20 with one; that is still a quarter of the spare capacity.

Not kept, and not committed: dividing the least rate only among the shards that use the window (72 ms, simulated), or that have a path to the same replicas (70).
Turns in a probe for all point backlogs, and ignoring the sample of a shard without a turn, were better at some shard counts and worse at others.

**Open.** `TestPaymentsStayFastBesideNeighborsInThreeShardsOfASlowDisk` is expected to fail. The number three is chance. Of six seeds, these had a p99 of 20 ms or more in the floods' fourth to seventh second:

| Shards | 1 | 2 | 3 | 4 | 9 |
|---|---|---|---|---|---|
| Seeds | 0 | 5 | 2 | 2 | 1 |

With five shards, 2 of 12 seeds miss it in the fourth and fifth second, with 20.2 and 29.8 ms; the others have 13 to 19. Seed 1 had 14 until a response of the metadata leader grew by four bytes.

The load starts before the first probe, and the least rates of three leaders, 64 MB/s, exceed the disk. A trace of the worst run, with two shards, showed this:

- The floods stayed within their shares: 20 MB/s passed the in-share bands, against 2 with one shard. Their fair rate stayed at 2.4 MB/s, above what they got, because a shard's few floods often have no backlog.
- So a backlog counted as lasting only after 2 to 3 s, and no probe drained the queue. The baselines were 20 ms instead of 7, and the least windows grew with them.

Sharing the baseline among the shards [did not cure it](../imports-with-shards.md#not-kept). A node's fair rate would have to be measured over all its shards.

The start of floods is also still slower with shards. In the first 12 s of 24 floods of 16 KB and three imports on disks of 100 MB/s, with three nodes on three cores,
four shards had a p99 of 25 to 34 ms in four runs, against 25 to 28 in three before the fix, and 18 in one with one shard. Imports had 21 to 35, 7 to 14, and 18 MB/s. That was not traced.
