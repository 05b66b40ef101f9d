# Imports, floods and memory with shards

## Problem

With nine shards, `production.yaml` gave its imports 40 to 48 MB/s, against over 100 at c141ecf. A node had 3.2 to 3.6 GiB instead of 1.5, and one run refused 41 appends.

Runs of 28 s at 858226d1 on 32 cores, one each, with floods from 8 to 23 s and the slow zone from 13 s:

| Variant | Imports in MB/s | Floods in MB/s | Worst payer's p99 in ms | Disk reads in MB/s | Highest RSS in GiB |
|---|---|---|---|---|---|
| Nine shards, with up to 11% steal time. It refused 22 imports | 41 | 138 | 29 | 296 | 1.8 |
| One shard | 111 | 302 | 32 | 130 | 1.5 |
| No slow zone | 49 | 237 | 20 | 414 | 1.3 |
| No floods | 106 | | 15 | 9 | 1.6 |
| Disks of 4 GB/s | 92 | 293 | 22 | 446 | 4.0 |

The imports stayed slow after the floods had ended. A fifth of the load on seven cores showed the same, and a trace of each scheduler and of the WAL's cache found four causes.
The first guess, the disk's grant, was wrong: modelled disks have no known limit, and so no grant.

## Causes

Each is a rule for one event loop that every shard applied by itself.

1. **The shards gave way to each other's imports.** Each compared its rate with the lowest of all others. The lowest of 16 noisy rates is below nearly all, and giving way makes a rate the next lowest.
   Within 10 s every shard was at 2% of its allowance. Uploads then reached their limit of 30 s without progress, which explains the refusals that were traced.
2. **Staged chunks were copied without end.** A shard copied its chunks once they kept four times *their own* size of the WAL. The copies of eight shards then made each other due.
   The WAL took 100 to 200 MB/s while tenants wrote 5.
3. **Each shard had two sorts.** A sort holds its whole run of the WAL in memory, with the appends of all shards. On the slow disk, 16 sorts held 2.8 GiB. The Go heap was the same as before, and so was its target.
4. **One shard's floods could take nearly all.** A shard whose window has outgrown its floods has no backlog, and so does not give way, while the others do. Equal floods differed by up to 50 times.

## Fixes

| Cause | Change | Before | After |
|---|---|---|---|
| 1 | A node has one bulk rate. Every tick, its shards divide the sum of their bulk windows by the weights that wait | Simulated imports had 8% beside floods | 25% |
| 2 | The size is that of the node's staged chunks | 52 MB written in 2 s for 7.9 MB of simulated chunks | Under 16 |
| 1 and 2 | | Imports of 3.8 MB/s and 61 refusals, at a fifth of the load | 40 MB/s, which is what they offer, and none |
| 3 | The sorts of all shards hold at most three runs | 3.7 GiB on the slow node | 1.1 GiB; 1.3 with one shard |
| 4 | The shards divide their floods' windows in the same way | 0.24 to 12 MB/s for each simulated flood | 0.67 to 1.6 |

## The payments' tail

With those fixes, the imports stored all that they offered, and payments still missed the limit. In the slowest 1%, a commit took 15 ms and everything else 5.
The floods' windows were at their bound from late commits, not at the size for the mean delay. Runs of 33 s on 32 cores, with the workload's 20 s of floods and its slow zone, and under 1% steal time:

| Variant | p99 in ms | Worst payer | Worst 5 s | Imports in MB/s | Floods in MB/s | Highest RSS in GiB |
|---|---|---|---|---|---|---|
| A commit is late from 14 ms; two runs | 18.4, 18.9 | **22.5, 21.1** | **21.4, 21.5** | 111, 111 | 149, 168 | 1.3, 1.8 |
| From 10 ms | 15.6 | 18.2 | 17.7 | 111 | 102 | 1.4 |
| Floods add 2 ms to the baseline instead of 3 | 18.3 | **20.6** | **20.5** | 111 | 177 | 1.5 |
| That, late from 11 ms, and the shards' lowest baseline | 15.3 | 18.9 | 16.8 | 111 | 118 | 1.4 |

The limit is now 10 ms on a baseline above 4 ms. This workload's is 4.2 to 6.7. It costs the floods a third.
On every baseline, 10 to 12 ms failed `TestBusyProcessorsKeepTheirGoodput`: with 20% steal time and a baseline of 3 ms, floods lost up to 13% to pauses that less load does not cure.

The whole workload at 56150111, three runs in a row on 32 cores. None refused an append, and each had imports of 114 MB/s and an RSS of 1.5 GiB:

| Steal time | p99 in ms | Worst payer | Worst 5 s | Floods in MB/s |
|---|---|---|---|---|
| Up to 10%, in the machine's first run | **24.1** | **28.5** | **34.6** | 190 |
| Under 1% | 15.6 | 18.3 | 17.0 | 144 |
| Under 1% | 15.0 | 16.6 | 15.6 | 133 |

In the first, the p99 stayed at 21 to 25 ms while floods had 235 MB/s. Stalls that met the probes probably excused the late commits, which was not traced.

A worst payer under 10 ms is out of reach for admission. Without floods and the slow zone, the p99 is already 9 ms, on a baseline of 4.
The imports' backlog after the floods has 16 to 19 ms: without floods, no late commit bounds the bulk window on such a baseline.

## Not kept

These ran in the simulator: three nodes, 15 groups with a flood and an import each, and disks of 40 MB/s. The count is of the runs, out of six seeds with 2, 3, 4 and 9 shards, with a p99 of 20 ms or more in the fourth to seventh second.

| Variant | Runs of 24 |
|---|---|
| The fixes above | 10 |
| A shard without a sample in a probe takes another's (6b278bf7) | 8 |
| The shards take the lowest of their baselines (6b278bf7) | 7 |
| Both | 6 |

The differences are within the noise, and two shards stay the worst case in each. [The open bug](bugs/shards-raise-latency-on-slow-disks.md) has the trace.
Comparing a shard's fair rate with the mean of the node's instead of the lowest, which was not committed, made floods more even, and raised the payments' p99 by about 2 ms.

## A least part for each shard

An independent test by another model ran 12 imports of weight 1 beside 24 floods, with 9 shards on modelled disks of 100 MB/s. Six imports of weight 10,000 ran for 1 s in every 5.
The first of those seconds stopped the light imports until all 24 of their appends were refused, after 30 s. Their shards' windows had shrunk in the ratio of the weights, and the pacing of one chunk is not revised when a window grows.

| Version | Light imports, MB/s | Refused | Heavy imports while active, MB/s | Payments' p99, ms |
|---|---|---|---|---|
| 858226d1 | 2 | 0 | 17 | 20.5 |
| aec4ee94 | 3, and **0** after the first heavy import | **24** | 26 | 15.9 |
| A shard's least bulk window is at least a sixteenth of an equal part, as its grant is | 19 | 0 | 36 | 15.4 |

Each row is one run. The light imports now regain their rate within 2 s. Nothing changes for a shard whose weight is above a sixteenth of the mean.

## Tests

The first test of the division had three nodes. It passed with its own seed, but with none of six others: in their first seconds, the leaders of different nodes differ by three to six times.
With one node it passes 10 of 10 seeds, fails 8 without the fourth fix, and fails all without the first.
