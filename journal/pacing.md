# A rate for the shares, and windows on the commit delay

This replaces the in-share window and the windows per disk of [shares.md](shares.md).

## Problem

That design passed its model and failed on real processes. A trace of each scheduler, every 50 ms, showed why. Latencies are the payments' p50/p99 in ms.

| Trace | Cause |
|---|---|
| `flood.yaml`: commits took 7 ms and payments 14.5, with an in-share window of 100 KB | The window followed the delay down, so payers waited whenever the disk or the host was slow |
| With a zone at 150 ms, its bulk window grew to 10 MB | Its baseline rose to 180 ms. It then formed a majority with the leader's disk, and the healthy follower's window did not count |
| One node's floods moved between 4 and 133 MB/s within a second | Each round trip corrected half of a noisy error |
| The mean delay was at its limit, and the p99 was 60 | Nothing controlled the tail |
| The baseline rose with the queue, in the model up to 168 ms | A probe lasted a bounded time, so it did not drain a long queue |
| After a handoff, the busiest payers started from their guaranteed rates | The new leader knew no shares |

Real runs below are single and mostly shortened. The 32-core host had 3 to 9% steal time, and the 8-core virtual machines 1 to 50%.

## The in-share band

The shares can add up to more than the capacity, and a leader cannot tell the resulting queue from a slower path. Every option is therefore a choice of what a wrong guess costs.

| Option | Result |
|---|---|
| A window that is cut, and restored if the delay stays (before) | A step to 75,000/s on three machines delayed the busiest payer by 1 s |
| A rate that is cut by a quarter, and restored if the delay stays | Noise that ended during the cut counted as success. A virtual machine stored 52,000 of 75,000/s for the whole run. In the model, slow floods passed as a slower path |
| A headroom that halves in each delayed round trip, down to 0.9 times the commit rate | The decrease compounded. A step from 3 to 30 ms refused up to 7,000 appends in the model |
| **1 times the commit rate while delayed, and 0.9 only after a probe that holds this band too** | A wrong guess costs almost nothing. The step on three machines has a worst second of 22 to 98 |

The probes are synchronized and the cuts were not, which is why only they can test a queue that three leaders share.
A rate of twice the commit rate gave 22 to 36 in the model when established tenants doubled together, and 1.5 gives under 21.

This removed the rules for new, steady and busy tenants, the floor for jitter, and the cut with its undoing. One order replaces them: the least lead over the share goes first.

## The tail

`flood.yaml` on the real disk, 24 s:

| Response to a commit over 14 ms | Payments | Floods per second |
|---|---|---|
| Lower the delay that the window may add, down to a quarter | 11.1/23.7 | 259,000 |
| Take a tenth of the window | 7.1/14.5 | 196,000 |
| The same, unless the probes are as slow or the mean is under 4 ms | 6.6/14.9; at full length 7.3/24.4 | 218,000; 187,000 |
| The same, unless the probes are as slow or the baseline is under 2.5 ms, with a faster return | 7.3/17.8 | 258,000 |
| That, with 1.5 times the probes' delay | 9.0/26.2 | 222,000 |

The last was kept, because with 1.25 the model's jitter alone took floods down to 54 of 125 MB/s. In both runs over 20, the device turned slow for about 7 s, during which a node's floods were mostly at 1 to 10 MB/s.

A full-length run of the last option, while other programs loaded the host and its disk, gave 14.3/125. Floods were mostly at 0 to 1 MB/s per node in its slow part.
The fair rate fell with them and capped the busiest payers, of whose appends 5,253 were refused. It now holds while floods give way to the replicas.

The first option is too weak, because the baseline varies by more than the allowance. The exceptions keep goodput where pauses are the cause.
With two cores per node, the bound took `cpu-overload.yaml` from 226,000/s at a p99 of 88 to 172,000/s at 29, so it met neither target.
In the model with 20% steal time it left 40 to 50 MB/s, and about 72 once a node's own pauses did not count.
Applied to imports without floods, it left `hollowmere-modelled.yaml` 246 to 290 of its 453 MB/s.

On three sets of three machines, with floods, imports and a slow zone, a variant that lowered the whole delay limit gave a p99 of 24, 63 and 71.
With a least window of a third of `point_capacity` it gave 24, 18 and 27, so that floor was kept.

## What failed

- **The lowest delay of a round trip as the signal.** It ignores jitter, and gave 85 to 90% of the goodput of saturated processors. But a lone leader sends in bursts, whose first entry is always fast:
  in the simulator the mean reached 20 ms while the lowest stayed at 2.
- **Stopping floods while any commit is delayed.** That hid the delay from the window, which grew. One flood in the model gave 27 instead of 13.
- **Serving backlogged tenants' shares from the in-share rate.** When the disks fell below the guaranteed rates, the model gave 27 to 48.
- **A lower allowance in place of the catch-up limit.** Imports still took 105 to 113 of 125 MB/s in the model. The limit is now the least window, and has no number of its own.
- **Sampling a probe for one baseline instead of one loaded round trip.** Two leaders' floods then differed by a factor of 2.7.
- **A probe every 320 ms.** A lone importer lost a tenth of its rate.

## Wrong guesses

- That the first second of `floods-together.yaml` (47) came from admitted bursts. Commits took 25 to 60 ms while 5 to 10 MB/s was admitted: the cost was that of receiving 64,000 appends at once.
- That imports cause most of the p99 of `hollowmere-modelled.yaml`. Without imports it was 7.6/12.9, and with them, on another host, 8.0/15.4.

## Results

One run each on the 32-core host, beside other programs.

| Workload | Payments | Verdict |
|---|---|---|
| `failover.yaml` | 7.0/14.7 | Passes. An earlier option missed the recovery ratio, with 0.87 |
| `flood-leader-change.yaml` | 7.1/12.5 | Passes |
| `imports.yaml`, 24 s | 4.6/10.7 | Passes |
| `hollowmere-modelled.yaml`, 16 s | 7.3/13.8 | Imports 458 MB/s. The worst tenant had 23.6 |
| `single-log-import.yaml` | 5.7/20.1 | Fails. Five seconds had 26 to 70 |
| `floods-together.yaml` | 7.4/13.6 | Passes |
| `overload.yaml`, 22 s | 7.8/13.9 | The surge stores 136,000/s. The worst tenant had 27.8 |
| `cpu-overload.yaml` at a capacity of 353,000/s | 9.9/39 | Fails, with 175,000/s stored |
| `three-nodes.yaml`, 14 s | | Fails, with 223,000/s stored. It was not compared with `--admission none` |

## Known costs

- The model passes at its default seed. Over seeds 1 to 24, 47 checks miss their bounds, most of them with jitter or steal time. Three of those refuse payments.
- A stall that meets a probe excuses later stalls for seconds. On a disk that stalls under load, 2 of 24 seeds leave 10 and 16% of the payments over 20 ms.
- Imports without floods follow only the mean delay.
- With two cores per node, a demand of 1.3 times the capacity stored 60 and 64% of it, at a p99 of 40 and 88. The nodes were nearly as busy as at capacity, and each write cost half as much again.
