# Measuring a throttled volume by saturating it

## Problem

With declared limits, the [disk budget](disk-budget.md) keeps floods within a throttled volume. Without them, floods took the payers' p99 from 5 to 62 ms.
[Two rewrites of admission](admission.md) and one of the budget inferred the capacity from delay. Each lowered it for delay of another cause, and then refused payers or starved work on noisy hosts.

## Decision

Delay only raises a suspicion. The capacity is what the disk delivers while the node saturates it with its own writes. That result is right whatever has caused the suspicion, so a false alarm costs
half a second of writes and no limit. It enters the budget as a declared limit does, and replaces the I/O scheduler's learned limits, their flush spacing and their guess of the scarce resource.

| Considered, not built | Why not |
|---|---|
| Lower the limit at the first stall, and undo that if the stalls go on | A stall during a step of payers looks the same as the start of a flood. `noisy-step.yaml` has one 168 ms after its step, which would measure 50 MB/s under a load of 97 |
| A passive series of five equal periods, as before | Each first flood has half a second of stalls, which is over 1% of the scored time. Periodic noise under a low load sets a low limit that nothing corrects |
| A slow start of floods | It costs a fast disk seconds of goodput at each start |
| Limits for FIFO disks too | 85% of the capacity is less than the 95% that the delay windows reach there at the target |
| Storing the result | A calibration at the start needs no format, and follows a resized volume. The other two replicas hide its stalls |

## Steps

| Observation | Change |
|---|---|
| Stalls over 20 ms set the slow flag, and leaders ignored a slow disk's grant. With all three flagged, no grant would apply | A slow disk's grant applies if every majority needs it |
| On a kernel throttle, stalls end within 5 ms of a multiple of 100 ms, with short ones between them and gaps where the slow flag stopped the floods | A suspicion needs only three equal periods, of stalls over 6 ms. A measurement needs six: with five, random stalls of 28% of the time passed at one of 300 seeds |
| The calibration's own stalls started the next one | Flushes are not judged during it, and the next waits for 500 ms |
| Counting a flush at its start measured up to 13% too much in the model, and at its end 8% too little: a stalled flush holds much of a refill | It counts half at each end. Floods get their minimum during a calibration |
| **Wrong guess:** the median period would remove that error | Large and small periods alternate, and it was up to 14% low. The mean stays |
| On a real disk that had slowed down, large flushes shifted the stalls' ends, and one calibration of three had no result | On a disk with a known limit, uneven stalls count if it has delivered under two thirds of that limit. Without the known limit, a saturated, noisy FIFO disk got one |
| With refills of 1 s, the first calibration would stall the payers for 14 s | It ends at a stall of over 250 ms, and a flood starts the next |
| After a loss of 60%, slow imports pinned the WAL, and their chunks were copied at the priority of a catch-up. The neighbors got 6 to 10 MB/s | No copies while the WAL takes half of the budget: 19 MB/s |
| **Worse than before:** floods that grow within their shares (`flood-ramp.yaml`) had 346 ms instead of 204. Under their overload a short series showed 43 to 122 MB/s on a disk of 80, which raised the limit and started calibrations | A limit rises only to what the budget allowed, and no calibration starts beyond the budget. With the overload signal of admission, 85 ms |
| The shares stayed, because service at a share counted toward the fair rate, which bounds the shares | The fair rate is at most the grant per waiting weight, and equals it at once in an overload: **4.1, 5.3, 4.4, 4.4** at four ramps. The first rule alone had 67, and the second 35 |
| At a load average of 100, stalls of 6 ms formed series. They started calibrations, and kept ending the growth of a budget | A calibration needs a mean of 12 ms, and six periods without a known limit. Only stalls near the limit end the growth |
| **Payers were harmed:** leaders ignore a calibrating disk's grant, because it is flagged slow. The WAL then emptied the bucket of bytes, and three calibrations measured 292, 810 and 1,205 operations | The result needs fewer bytes than the first half delivered, and a measured limit spaces flushes by at most 4 ms. A calibration without stalls removes no limit |

## Results

Three nodes and the generator shared seven cores of a host with a load average of 20 to 70, under `scripts/throttled-bench` without declared limits. Latencies are the payments' p99 in ms. No payment was refused.
Calibrations measured 129.6 to 132.3 MB/s of 131.1, and 48 to 53 of 52.4. They measured 3,400 to 3,500 operations of 3,000, because concurrent flushes count for five and cost this filesystem less.

| Load | p99 | Worst tenant | The neighbors' MB/s |
|---|---|---|---|
| `flood-alternating.yaml` with 2c5a5ba7 | **62** | 70 | 106 |
| The same with successive versions | 10.2, 5.8, 12.7, 8.7, 8.8, 9.9, 13.8 | 9 to 19.5; the last **21.2** | 70 to 72 |
| The same, declared | 7.9, 13.3; 2c5a5ba7 had 9.1 | 12, 20 | 68 to 70 |
| `isolation.yaml`, 8 pairs; it passes | 9.3 | 11.6 | 75, of which 28% imports |
| Its variants, 2 pairs of 7 s: `depth-1`; `depth-32`; `large-records`; `equal-weights` | 8.8; 8.8; 6.0; 12.0 | 11; 12; 9; 16 | 77; 68; 80; 68. Weights of 3:1 gave 3.0 |
| `slow-zone`; `retained`; `leader-change` with 6 pairs | 13.1; 8.1; 9.9 | 16; 13; 15 | 71; 26; 66 |
| `small-records`, where 180,000 appends a second fill the processors | 17.3 | **25** | 37 |
| `degraded-disk`: the first two seconds, then the others | 268 and 26 to 109, then 3.2 to 7.4 | 11 | 15 to 19 after the first pair |
| The same with 8 pairs, at load averages of 50 to 120, before the last three rows above | 11.2, 13.1, 18.2 | 15, 19, **24** | **19.5, 13.5, 17.5**, against the 20 expected |
| Three nodes that start together on one volume of 300 MiB/s; each measures a third | 7.8 | 13 | 53 |
| A refill beside floods on modelled buckets of 80 MB/s; 2c5a5ba7 | 4.8; **344** | 7; 1,360 | 43; 61. The refill took 9.5 s; over 12 |

At the 8 ms of the goal, the slowest 1% spend 5 ms in the generator and in sockets, and 2 ms in the flush. The processors are what remains.

Disks without a bucket get no limit, and behave as before. One run each, with 2c5a5ba7 second: `noisy-step.yaml` on four cores had 144 and 147, without refusals. Pools of callers on pausing nodes stored 502 and 554 MB/s, and 538 to 566 in later runs.
`overload.yaml` at 0.4 stored 57,400 and 56,500/s, and `hollowmere-modelled.yaml` at 0.1 all of its imports.

## A test by another model

It used its own workloads, on a host with a load average of 50 to 110. The *dip* is 20 MB/s of skewed payers beside floods, on kernel throttles of 80 MB/s that have 22 MB/s for 4 s.

| Situation | 2c5a5ba7 | Before | After |
|---|---|---|---|
| The dip: payments refused; the time from its end until floods have 25 MB/s | 0; under 1 s, but the p99 is 90 ms throughout | 7,320, 4,225 and, in a run that lowered no limit, 3; over 13 s | 261, 460, 494, 1,085; at most 6 s. The busiest payers' backlogs take up to 12 s |
| 5 s at 200 operations a second, payers alone: their median afterwards | 5 ms | 23 ms, without end | 3 ms, by the bound of the spacing |
| A stall of 10 ms in each second, in the model: the p99 of a flush | | 70 to 80 ms, by calibrations | No calibration, also with stalls of 20 ms |
| The time from a start to the first append, on 125 MiB/s | 156 to 440 ms | 304 to 595 ms | Unchanged |
| A CPU quota of a quarter of a core: imports in MB/s; the payers' p99 | 74; 115 ms | 60; 124 ms | Not measured |

A faster growth alone took 9 s from 22 to 59 MB/s, because the usage lags, and a budget grows only in full use. So the earlier limit returns in one step.
Eight times the speed failed the model's 12 ms on a disk that stays slow, at 2 of 20 seeds. [Later changes](shares-on-throttled-disks.md) removed most of these refusals.

## Open

- A real cloud volume was not tried. One whose bucket refills continuously has no stalls, and is left to the delay windows.
- Reads and writes share one measured limit, although the kernel has one for each.
- A catch-up that empties the bucket of bytes hides the limit of operations from the first calibration. A second one then follows.
- `degraded-disk` misses its goodput. Merges take 7 MB/s for a part of the time, and a wait of a checkpoint claims up to half of the budget, which costs floods a fifth of their grant on a disk of 50 MB/s.
