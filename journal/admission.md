# Two rewrites of admission that are not in use

**Admission still has its probes and delay windows.** The second rewrite, by a measured capacity, is f31a2efa and d574a809. It was on the main branch, and the commit "Return to admission by delay windows" removed it,
because [it refuses payers](#why-d574a809-is-not-ready) that the windows serve and had needed looser tests. The files and the page on flow control that are named below are those of 165cd65e.
Commit 61142d63, which is in the history but not in the tree, has the review's workloads and model probes in `journal/admission-probes/`.

A script that fills three volumes of 1.8 GB with sequential appends of 600 to 800 KB also showed the loss of goodput on a busy host: it ended in 62 s with 97e72d84, and twice did not fill them in 200 s with the rewrite.

## What replaced them

[A calibration](disk-calibration.md) measures a throttled volume, and its grant limits floods and imports above the windows. That has the rewrites' gain on such volumes, and changes nothing elsewhere.

**It makes almost no rule of the windows redundant,** because only a token bucket gets a grant. Admission has 65 named constants and the I/O scheduler 32, against an aim of 25.
Each rule was switched off in turn, under the package's tests:

| Rule | What failed without it |
|---|---|
| `window_floor.go`; the probe's window on a slow path; `extendProbe` | 3 or 4 tests each, on slow FIFO disks and long queues |
| `bulk_rate.go`; `getNeighborFactor` | Weights across leaders; reservations too for the second |
| The late commit; its exemptions for a fast baseline and for pauses; the peak delay and its bound | A stalling disk; goodput on busy processors and under steal time; both |
| `needsSlowDisk`, `starvesCatchUp`, the least window in a catch-up, `drainLongQueue`, the lowest probe for imports, the displacement of chunks, the order of waits for a replica, the halving of the bulk window | 1 to 3 tests each |
| The shrinking of an unused window | 32 tests |
| The allowance from the baseline after a halving | Nothing, but [`bursts.yaml` needed it](bugs/bursts-within-a-share-wait.md) |
| A smaller allowance for a large bulk window | Nothing, at seven seeds. It stays: on a busy host `bursts.yaml` had 29 and 25 ms without it, and 23 and 27 with it, which decides nothing |

To delete the others, FIFO disks and links need a measured rate too. At 85% of it, floods would lose a tenth of the goodput that the tests and `overload.yaml` require.

**Links** are limited by the windows. With one `tbf` queue of 2 Gbit/s on the loopback device, which the clients' traffic also passes, a slow zone and 10,000 payments a second:

| Round trip between zones | p99 alone | Beside floods and imports, which get 65 MB/s |
|---|---|---|
| 2 ms | 4.8 | 18.6, of which 7 are the clients' passages |
| 10 ms | 13.3 | **35.3**, of which 12 |
| 10 ms, with an allowance that does not grow with the baseline | 13.2 | **25.6**, of which 6 |

That allowance was not kept. In the model, floods under jitter then got 50 to 62 of 125 MB/s, and the in-share pacer, which shares the function, refused payers on a changing delay.

## Problem

Probes and delay windows let floods take the payers' p99 from 3 to 46-76 ms on throttled volumes. [A first rewrite](#the-first-rewrite-which-was-not-merged) fixed that, but derived the shares from a capacity that it
measured by delay. It could not tell a flood from payers on a noisy path, and refused the payers.

## Decision

A wrong capacity must be cheap. So the capacity limits only elastic work, and a share does not depend on it. What remains is to decide whose work is elastic, for each tenant, from how it responds to delay.
`docs/flow-control.md` has the rules.

| File | Job |
|---|---|
| `capacity.go`, `delay.go` | One disk's capacity, and which of its delays are late |
| `window.go`, `grant.go` | Its division among leaders and classes, and the credit |
| `share.go`, `elasticity.go` | Established rates, and the evidence for open and closed loops |

**A share still has a history.** A pure max-min share was the aim. But steady payers at 2.4 times the fair rate beside 600 floods are protected today, also across an election, and that had to stay.
The history only adds to the guaranteed and the fair rate, which need none. A peak that decays in a minute replaced the rules for interruptions.

`tuning.go` has 22 constants, but `headroomFactor`, `minorFraction` and `confirmationCount` each serve several rules. The design is not as small as that count suggests. The disk's own pacer is unchanged.

## Steps

The model ran each step in seconds. Its throttled disk is `vfs.Throttle` with a phase for each node. "Late" is the part of the payments over 20 ms beside the floods of `isolation.yaml`.

| Change | Before | After |
|---|---|---|
| Closed loops that pause during a late commit lose their established rate | Depth 4: 20 to 31% late | 0.9 to 1% |
| A pause of elastic work after a stall | Depth 256: 0.28% late | 0.03% |
| **Each disk's own flush is the signal, not the commit.** On real volumes, all three stalled in turn for 25 ms while commits were fast | Real processes: p99 40 ms | 18; the model has no payment over 8 ms |
| A growing backlog establishes its arrival rate while late flushes suppress the capacity | A changing delay: mean p99 984 ms, thousands refused | 60 to 90, none |
| Fast growth only for a long backlog that grows | A step to 600,000/s: 263,000 refused | None, and 300 ms |
| Slower probes after severe stalls, faster ones after mild ones | With one slow rate, `distant-zones.yaml` kept 46,000/s of floods for 25 s | 95,000/s |
| A tenant in the in-share queue is classified again at each tick | A step on a noisy path refused at 3 of 99 seeds | 1, and with growth that adds up over periods, 0 |

## Wrong guesses

| Guess | What happened |
|---|---|
| A flood sends its depth at once, so a queue that grows for 150 ms is an open loop | On busy processors it took over 250 ms. Floods got shares, and the payers had **225 ms**. Now the quick test needs earlier steady writes, and the others wait for a second period |
| A held open loop shows its growth | The SDK's window shrinks after 20 ms of waiting, which closes the loop. A steady tenant's window now stays open for the first 500 ms of a backlog |
| A window of four times the outstanding bytes is enough for that | It opens at the rate of the results, so a deep flood looks like an open loop for as long as it has depth |
| A gap of 30 expected appends shows a closed loop | At 16,000/s that is 2 ms of batching. The busiest payer of `bursts.yaml` lost its share, and the p99 was 86 ms instead of 18. The evidence is now bounded by the gap's length too |
| Every leader should lower the capacity | One without elastic work learns the usage 200 ms late. It set 43 MB/s on a disk of 125 |
| Lateness without elastic usage is noise | At the start of a flood the usage lags, and stalls of 30 ms were excused for 6 s |
| Credit ends when a majority has flushed | The leader's own disk then had 12 ms of credit on a path of 30 ms, and floods got 40% of their rate |

## After a review

Another model's probes of f31a2efa found that floods which establish their rates while they fit kept them. Payments then waited for up to 3.4 s, and were refused. The figures are the worst p99 of a second in the model, in ms.

| Change | Before | After |
|---|---|---|
| A brief slow flag, which each stall of a throttled volume sets, no longer counts as noise or blocks the detection of an overload. A long backlog that did not grow bars a tenant from showing an open loop | Real processes: floods got shares in 6 of 12 runs of two variants, and the p99 was 89 to 207 | See below |
| A delay over the target that grows steeply, or has come with more load and lasts, is an overload, not a longer path | Open loops that ramp past a throttled disk: 1,000 to 1,600, and up to 4,139 refused | 400 to 700, none refused |
| In a queue, the in-share pacer allows 0.9 of the committed rate, and those furthest above their guarantees wait | Established closed loops on a FIFO disk: 22 to 60 without end | 60 for a second, then 12. The ramp above: 185 |
| Fast growth at once for the backlog of tenants that were writing before | A step of five payers: 441, and 666 refused | 55, none refused |
| A pause counts as a closed loop only while in-share work exceeds the elastic rate | A pool of callers lost its share after one stall at 28 of 30 seeds | 0 |

| Failed | Result |
|---|---|
| The pacer's 0.9 without that order | Small payers waited behind the floods, and 2,900 were refused |
| For 8 s after an overload, every standing delay is one | A delay that keeps changing refused thousands |
| An isolated late flush only pauses, and lowers no rate | `overload.yaml` stored 99,000/s instead of 95,000. With an exponent of 0.5, 88,500 |
| A pause of two or three times the excess over 8 ms | 20 to 21 ms after the disks slow down. Its gain was not measured |

## Results

These are of f31a2efa, before that review. One run each, alternating with 97e72d84, on 32 virtual cores with steal time. The first three workloads shared the host, on separate cores, and the others were shortened. Latencies are the payers' p99 and that of the worst tenant, in ms. No payer was refused.

| Workload | Before | After |
|---|---|---|
| `flood-alternating.yaml`, kernel-throttled, undeclared | 56; 70. Neighbors 74 MB/s | 13.1; **20.1**. 85 MB/s, weights 3.0:1 |
| `noisy-step.yaml` | 146; 264 | 109; 120 |
| `distant-zones.yaml` | **22.1**; 30 | 17.2; 21 |
| `overload.yaml` | 14.7; 18.7. Surge 130,000/s | 9.3; 16.1. Surge **95,000/s** |
| `bursts.yaml` | 12.2; **24** | 12.2; **50** |
| `hollowmere-modelled.yaml` | 19.1; **23**. Imports 465 MB/s | 18.7; **27**. 395 MB/s |
| `peak.yaml` at 400,000/s | 84; 229 | 40; 120 |

On eight cores of a host with a load average of 30 to 90, six successive versions gave `flood-alternating.yaml` 11 to 26, and 24 to 43 for the worst tenant. There `hollowmere-modelled.yaml` at a fifth of its load missed the target with both programs,
and imports got **7 MB/s instead of 91**.

Open: [transients](bugs/admission-transients.md), [goodput on noisy paths](bugs/elastic-goodput-below-capacity.md), and an overload of the processors, which has no signal of its own.

## Why d574a809 is not ready

It has two regressions on real processes. The figures are of one run each, on a shared host.

| `taskset -c 0-3 fairlog bench workloads/noisy-step.yaml --data-dir /dev/shm` | Payers' p99 in ms | Refused |
|---|---|---|
| 97e72d84 | 131 | 0 |
| f31a2efa's admission | 377 | 0 |
| d574a809 | Unbounded | **280,000 to 327,000** |
| With no overload on a disk that has the slow flag | Unbounded | **51,000** |
| Also with f31a2efa's pacer rate in a queue, 1.1 times the peak | 473 | 0 |

So two changes after the review cause the refusals. The slow zone's disk reports an overload every 1 to 2 s, mostly with a `lastDelay` of exactly the latency target, which is what `getHedgedDelay` returns.
And the pacer's 0.9 holds payers after stalls. The model's tests found neither, and the review's changes landed without a run of this workload.

The second regression is the reviewer's. Ten tenants with 32 callers each, alone on nodes that pause for 5 ms during 10% of the time, store **67 MB/s instead of 522**.
They count as closed loops, so noise holds them at a low elastic rate although there is nobody to protect.

### Next steps

None of these has been tried.

1. Limit elastic work by the latency target only while an in-share tenant has recently written to the same disks. Otherwise limit only its standing queue. That should cure the pools when they are alone, but not beside payers.
2. Lower the capacity only if the lateness depends on the elastic rate: compare the late fraction at two rates, and restore the rate if it is the same. The goodput of imports and surges has the same cause.
3. Take an overload from the commit delay of most groups, never from one disk or a hedged sample. Slow the in-share pacer only then.
4. Add a slow zone with pauses to the model. Run `noisy-step.yaml` on four cores and the pools before each landing.
5. A smaller alternative: keep the old admission, and add only the elastic rate of `capacity.go`, for disks that have shown a throttle's stalls. That is where the large gain is.

Not measured: `failover.yaml`, all eight pairs of `isolation.yaml`, `production.yaml`, and separate machines.

## The first rewrite, which was not merged

Commit 51d3378e, which is in the history but not in the tree, replaces the probes, windows and established rates. It is four times better on throttled disks, but it refuses payers
on noisy paths, which c141ecf does not.

### Problem

Admission controls the mean delay with a window. A throttled volume has no delay until it stalls, so floods take the payers' p99 from 4.5 to 72 ms ([the test bed](test-bed.md)).
A prototype fixed that with a rate, but needed a correct `point_capacity`. The goal was the same result with a measured capacity.

### Design

| Part | File | Rule |
|---|---|---|
| Elastic rate | `elastic.go` | Floods and imports are paced. The rate falls by a factor of e per 100 ms in which an undelayed append is over 12 ms old, and grows slowly near the last late rate. Leaders use the lowest limit and divide it by the weights that wait |
| Share | `level.go` | Water-filling over the tenants that wrote in the last tick, with each neighbor's in-share rate and limited weight from its status |
| Demotion | `backlog.go` | It lasts until the queue is empty, and the guaranteed rate continues. For the first 2 s, and again about every 10 s, a raised weight serves the tenant at its share |
| Capacity | `capacity.go` | Unmeasured, nobody is demoted and the in-share band grows with its commits. Lasting congestion sets it below the throughput. The measurement is dropped if less load does not cure the delay |

The package has 2,068 lines, and 18 constants in `tuning.go` beside several inline factors and the limits of queues and uploads.

### Results

One run each, alternating, on 32 cores; the durations were shortened. Three of the workloads shared the host, on separate cores. Latencies are the payers' p99 in ms.
c141ecf missed most limits on this host too.

| Workload | c141ecf | Rewrite |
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

### What works

Once the capacity is right, the first three parts do what they should. On modelled throttled disks, the second and third floods of depth 32 and 200 put at most 0.04% of the payments over 20 ms,
with 93 to 98% of the spare bandwidth in use, weights of 3.0 to 3.1:1 and a quarter for imports. A modelled step from idle to 600,000/s has a p99 of under 6 ms.

### What fails: measuring the capacity from delay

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
| Late time at the floor raises the threshold | Imports on a jittery path get 11 to 28 MB/s instead of 8. c141ecf gives over 62 |

So `capacity.go` grew into the kind of rule set that it was to replace. Two wrong guesses: that a false measurement would be cheap to undo, and that an absolute tail signal
would leave enough goodput where processors or noise make commits late at any load.

Two gaps are independent of that. Until the capacity is measured, floods are in-share, so they ignore a declared disk's grant: the simulator had 192 ms there.
And imports get 12.5% of the capacity at least, which a device shared by several nodes may not have.
