# A rewrite of admission that was not merged

Commit 51d3378e, which is in the history but not in the tree, replaces the probes, windows and established rates. It is four times better on throttled disks, but it refuses payers
on noisy paths, which the current code does not. So the current code stays.

## Problem

Admission controls the mean delay with a window. A throttled volume has no delay until it stalls, so floods take the payers' p99 from 4.5 to 72 ms ([the test bed](test-bed.md)).
A prototype fixed that with a rate, but needed a correct `point_capacity`. The goal was the same result with a measured capacity.

## Design

| Part | File | Rule |
|---|---|---|
| Elastic rate | `elastic.go` | Floods and imports are paced. The rate falls by a factor of e per 100 ms in which an undelayed append is over 12 ms old, and grows slowly near the last late rate. Leaders use the lowest limit and divide it by the weights that wait |
| Share | `level.go` | Water-filling over the tenants that wrote in the last tick, with each neighbor's in-share rate and limited weight from its status |
| Demotion | `backlog.go` | It lasts until the queue is empty, and the guaranteed rate continues. For the first 2 s, and again about every 10 s, a raised weight serves the tenant at its share |
| Capacity | `capacity.go` | Unmeasured, nobody is demoted and the in-share band grows with its commits. Lasting congestion sets it below the throughput. The measurement is dropped if less load does not cure the delay |

The package has 2,068 lines, and 18 constants in `tuning.go` beside several inline factors and the limits of queues and uploads.

## Results

One run each, alternating, on 32 cores; the durations were shortened. Three of the workloads shared the host, on separate cores. Latencies are the payers' p99 in ms.
The current code missed most limits on this host too.

| Workload | Current | Rewrite |
|---|---|---|
| `flood-alternating.yaml`, token-bucket disks | 72, worst tenant 80; neighbors 101 MB/s; weights 2.7:1 | **17**, worst tenant 35; 80 MB/s; 3.0:1 |
| `overload.yaml` | 18, worst tenant 48; surge 124,000/s | 12, worst tenant 19; surge **91,000/s** |
| `flood-growing.yaml` | 17 | **72** |
| `distant-zones.yaml` | 21 | 25 |
| `bursts.yaml` | 33 | 47 |
| `flood.yaml` | 26, worst tenant 63 | 30, worst tenant 47 |
| `peak.yaml`, beyond the processors' capacity | 304,000/s | **218,000/s** |

On eight busy cores, `flood-alternating.yaml` under `scripts/throttled-bench` had 18, and 38 for the worst tenant. `noisy-step.yaml` had 3,981 and **5,566 refused payments**;
an earlier revision had 107 and none.

In the model, four property tests passed 119 of 120 runs at fresh seeds; one had weights of 4.6:1. 31 of the package's 87 tests fail, and so do 8 simulator scripts and one test of `leader`.
Some assert deleted rules, and most were not examined. Those with refused payers are real: `TestDelayThatKeepsChangingDelaysNoPayment` has a mean p99 of up to 776, against 58 without admission.

## What works

Once the capacity is right, the first three parts do what they should. On modelled throttled disks, the second and third floods of depth 32 and 200 put at most 0.04% of the payments over 20 ms,
with 93 to 98% of the spare bandwidth in use, weights of 3.0 to 3.1:1 and a quarter for imports. A modelled step from idle to 600,000/s has a p99 of under 6 ms.

## What fails: measuring the capacity from delay

In its first 200 ms, a flood on a throttled disk looks like payers on a noisy path: bursts, stalls and a backlog. Each test of saturation traded one error for the other.
A late decision costs the payers 0.2 to 1 s of stalls. A wrong one holds the busiest payers at the elastic floor until they are refused.

| Tried | Result |
|---|---|
| Throughput stops growing while appends wait | Never true on a throttled disk, where floods wait in the disk: 73 to 96% of the payments were over 20 ms |
| The least outstanding cost, divided by the throughput | It finds closed loops, but one stall of 100 ms fooled it: a capacity of 52 MB/s under a load of 97 |
| Wait longer on a path that has been late | Floods that saturate the processors cause that lateness themselves, and stayed in-share: `distant-zones.yaml` had 51 |
| Drop the measurement after 100 ms of late time | Payers recover sooner, but floods escape: a p99 of 147 |
| Each leader decides alone | The others' floods take what it yields. Neighbors now adopt a new measurement |
| Late time above half counts as congestion | It is meant for busy processors, and brought refusals at more seeds of a changing delay |
| Late time at the floor raises the threshold | Imports on a jittery path get 11 to 28 MB/s instead of 8. The current code gives over 62 |

So `capacity.go` grew into the kind of rule set that it was to replace. Two wrong guesses: that a false measurement would be cheap to undo, and that an absolute tail signal
would leave enough goodput where processors or noise make commits late at any load.

Two gaps are independent of that. Until the capacity is measured, floods are in-share, so they ignore a declared disk's grant: the simulator had 192 ms there.
And imports get 12.5% of the capacity at least, which a device shared by several nodes may not have.

## Next

Keep the elastic rate, the water-filling and the demotion, and take the capacity from the [disk's budget](disk-budget.md) instead of from commit delays. The disk sees its own
stalls and bytes, which a pause of a process or of the network does not imitate. Let the capacity never fall below the in-share rate that the disks have just sustained.
The processors then need their own signal, such as the event loop's busy fraction. None of this has been tried.
