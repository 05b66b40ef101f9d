# Payers after stalls and on busy processors

## Problem

With payers alone, admission was worse than `--admission none`. On 32 cores at 2c5a5ba7, one run of 10 s each:

| Workload | With admission | Without |
|---|---|---|
| `dense.yaml --tls` | 161,000/s | 220,000/s and 246,000/s |
| `peak.yaml --node-cores 7` | 365,000/s | 583,000/s |
| `cpu-overload.yaml --node-cores 2 --scale 2.5` | 227,000/s; the payers' p99 is 32 ms | 326,000/s; 231 ms |
| `capacity.yaml --node-cores 2` | 281,000/s | 382,000/s |
| `streams.yaml --variant saturated` | 136,000/s | 145,000/s |

On [separate machines](separate-machines.md), a stall of 200 ms left the busiest payers behind for 15 s, with refusals.

## Causes

A temporary build printed each scheduler's rounds, bands, delays and windows once a second. In every collapse, 60 to 99% of the payments were beyond their shares.

1. **The in-share rate took any old entry for a queue.** One commit of over 8 ms stopped its growth, and busy processors or a noisy path always have one.
2. **An append that waits for over 4 ms establishes no rate.** So the shares decayed, and the payers became backlogged.
3. **A backlogged tenant got even its share through the over-share window.** That window aims for a mean delay of about 5.5 ms, and falls to its least size if the delay has another cause.
   The 100,000/s that `dense.yaml` had stored in earlier runs is the sum of the two least rates.
4. **A small window makes small rounds.** At a mean commit delay of 8 ms a write cost 28 µs on nodes of one core, and at 58 ms it cost 18. So the throttle lowered the capacity, and the backlog never ended.

Refusals are no cause. The SDK's windows keep the excess in the clients, and no refusal path is among the 60 largest differences of two profiles.
With rounds of 3 ms, a write from a backlog cost 17.9 µs against 16.8 without admission, but the nodes used 6.3 of 9 cores against 7.6. The two heaps of a backlog take 0.6 µs.

## Changes

| Change | Case | Before | After |
|---|---|---|---|
| The in-share band serves the backlog of an outage | Model: the one fast follower pauses for 400 ms, beside the floods of another leader | 980 refused; a p99 of 2.5 s after 3 s | None; 47 ms |
| The in-share rate stops growing only if every commit of a round trip is slow | Model: a changing delay, the worst of 7 seeds, as a multiple of the p99 without admission | 1.10 | 1.09 |
| Both | The same stalls on five machines | 25,973 refused | 9,001 |
| Shares give way to a disk that stalls at its known limit | Open loops that ramp past a throttled disk | 156 ms; **330** with only the two changes above | 80 |
| Late timers lengthen the rounds, up to 3 ms | `dense.yaml --tls` on 32 cores, with a fixed 3 ms | 161,000/s | 249,000/s |
| | `peak.yaml --node-cores 1 --scale 0.14`, which stores all 140,000/s without admission | 78,000/s | 119,000/s |
| On busy processors, the in-share band serves backlogs within their shares and accepts a delay up to the target | The same | 119,000/s | All |
| The last two | A step from idle to 125,000/s on those nodes | 88,000/s | All after 5 s, but with a p99 of 1 s against 116 ms |
| An outage does not lower the in-share rate | Model: a pause of 400 ms on disks of 400 MB/s, which gives 480 ms without admission | 552 ms | 499 |
| | Model: a slow zone, floods, and disks that stop for over a second; two seeds | 111,000 and 76,000 refused | 90,000 and 63,000 |

These are single runs, and all but one on a host whose speed varied by a third.

The lateness of the round's timer is the signal because it includes a busy event loop, Go's run queue and the kernel's. A process's processor time shows none of them when several processes share cores.
The wait of appends for the loop was tried first. It also rises in a true overload, in which the shares must not get more room.

The overload of a throttled disk first started at 85% of its limit, and refused payers alone who used 93% of it. An independent test found that.

## Results

One run each on 13 cores of a busy host, at 48827435. Times are the payers' p99 in ms.

| Workload | 2c5a5ba7 | Now | Without admission |
|---|---|---|---|
| `dense.yaml --tls --scale 0.5`, from 7 to 12 s. All is stored | 709 | 90 | 110 |
| `cpu-overload.yaml --node-cores 2 --scale 2` | 359,000/s; 84 | 373,000/s; 79 | 389,000/s; 293 |

At the processors' capacity, `peak.yaml --node-cores 1 --scale 0.13` in three alternating runs with 1 to 15% steal time stored 126,000, 114,000 and 125,000/s, and refused nothing.
Without admission it stored 138,000, 119,000 and 129,000. 2c5a5ba7 stored 97,000, 79,000 and 109,000, and refused payments in each. In an earlier run at 0.12 it had a quiet host and a p99 of 74 ms.
One of about a dozen runs of `noisy-step.yaml` had 2.5 s in the second of its step. Another, of a variant that was not kept, refused 87,000 payments while other processes took a third of its cores.

None of these has been repeated on 32 cores.

Busy processors also excuse the queue of a disk. With that flag always set in the model, payers had up to 410 ms after the disks slowed down under established tenants, and 66 ms when those doubled their rates.
Overdue shares therefore decay on busy processors too, which took the first case from 409 to 134 ms at one seed. Ending the in-share service of backlogs after a late commit gave 627 ms there.
Without that service at all the case passes, but busy processors store 78% instead of 95% in the worst case of the model.

**Payers still miss the target in an overload.** With a generator of their own they had 38 ms at a scale of 2.5. The slowest 1% waited 11 ms for the leader's loop and 18 for replication, and 2 in admission.
Less load does not remove those pauses: a window that aims for 3 ms gave 35 ms, and one that shrinks after each commit of over 14 ms gave 27 ms and a quarter less goodput.
They probably are checkpoints and collections on two cores, which [an earlier trace](processor-isolation.md#overloaded-processors) also found.

Beside catch-up readers at 500 MB/s on 7 busy cores, payers had 46 ms against 13 without them. Their slowest 1% spent 37 ms in the generator, the SDK and the sockets, and 1 in admission.
That generator also ran the readers, so the run does not show how much of it a real client would see.

## Which rules can go

Each rule was disabled alone, and the model's tests were run at their usual seeds.

| Rule | Without it |
|---|---|
| The tenants furthest above their guarantees wait first | Slowly growing floods: over 900 ms, with refusals |
| A wait within the share is an interruption | After steal time, a payer is 8.5 s behind |
| An interruption extends a retained share | The same, and 349 refusals after an outage |
| Point appends may use the bulk window | Bursts beside imports: 34 to 73 ms |
| A leader with overdue shares does not give way to its neighbors | A reservation gets 9 of 50 MB/s |
| A full probe repeats its samples | A lasting queue on a long path |
| No full probe on a path whose delay has drained | A changing delay: 1.18 times the p99 without admission |
| The over-share window carries what the in-share band leaves | The same: 1.7 times, with refusals |
| The first refusal of a lasting backlog comes after 250 ms, not 500 | Its own test, and 17 ms at a limit of 17 |
| The retained share sizes the bucket after an idle time | Only its own test |
| Commits of over 40 ms are an interruption; a backlogged tenant's retained share is announced | No test fails |

**No rule was deleted.** The last three were added for failures on real processes or in the simulator, and the host was too noisy to show that those stay cured.
So a share still has its history. The package has 65 named constants and `ioscheduler` 32, against an aim of 25 for both.

## What failed

Commit e46b0db0 has most of these as a patch for 9fd64ddb, with a switch for each.

| Tried | Result in the model, unless stated |
|---|---|
| The in-share band serves every backlog within an established share | Shares that exceed the disks cause slow commits, which retain those shares: 139 ms after the disks slow down, and a lasting queue on a long path. No gate on the delay cured that. Hence only outages |
| A gap of 40 ms between commits is an outage, instead of 100 | A disk that loses two thirds of its bandwidth has such gaps: 50 ms |
| A deeper token bucket after an outage, instead of that service | The order of the in-share queue starves the busiest payer: a p99 of 0.9 to 1 s against 0.6 to 0.7 |
| The fair rate does not fall while the backlog of an outage drains | The 90,000 refusals above fell to 25,000, because the fair rate caps the shares. But disks that slow down look like an outage too: 500 to 790 ms |
| A delay must last for 20 ms to count | Slowly growing floods: 23 ms |
| The in-share rate follows the peak of the commits | 5 to 10% faster drains, but twice the delay at the onset of slower flushes |
| Growth by 1.15 while delayed, or by 2 otherwise | 31 and 22 ms when established tenants double their rates |
| A full probe only for a standing queue | The pacer never learns a noisy path's delay: 1.5 to 2.1 times the p99 without admission |
| 8 ms of allowance for the over-share window, on real processes | `cpu-overload.yaml` stored no more, and its payers had 68 ms instead of 32 |
| A lower least in-share rate on an overloaded disk, on real processes | 73 ms instead of 80. Backlogs at their retained shares filled the disk instead |

**Not built: no throttling while no tenant is within its guaranteed rate.** It would equal `--admission none` in `dense.yaml` and `peak.yaml`, whose tenants all exceed their guarantees.
But one small tenant would end it, and the first appends of an idle tenant would be late.

## A second attempt

Commit 36eaffa8 has the variants as patches, with a switch for each.

### A step in load

The least size of the over-share window is a rate times the baseline. Busy processors have a delay far above their baseline, so that rate was never reached.
The model has 30% steal time and a step to 60% of the capacity. The surge is that of `cpu-overload.yaml` on nodes of one core, in two runs.

| In the first second of a backlog, on busy processors | Model: the part stored at 3 seeds | The payers' p99 in the surge's first second, ms |
|---|---|---|
| No change | 0.99, 0.69, 0.70 | 55, 53 |
| A wait of any length establishes a rate | 1.00, 0.91, 0.69 | |
| The window aims for 14 ms | 1.00, 0.98, 0.95 | 55, 57 |
| The window aims for 20 ms | 1.00, 0.98, 0.97 | **109, 71** |
| **The least rate holds at the actual delay, up to 40 ms** | 1.00, 0.98, 0.92 | 47, 38 |

The last was chosen because it bounds a flood by a rate, where the others let every flood build a queue. At 6 seeds it lowered the mean of the refusals from 14,219 to 1,302.
When disks slow down under established tenants, it took the seeds with a p99 over 200 ms from 13 to 20 of 60. So it does not apply for 5 s after a queue of the shares, which gives 15.

### Goodput in an overload: missed

Nodes of two cores on a quiet 32-core host, one run each.

| Load | Without admission | With it |
|---|---|---|
| `capacity.yaml` | 366,000/s at 14.7 µs a write | 343,000/s at 15.3 |
| `cpu-overload.yaml --scale 2.8`, 2.3 times that | 354,000/s at 15.9; payers 217 ms | **245,000/s** at 21.2; payers 38 ms |

That is 67% of the capacity, against an aim of 90%. On nodes of one core it is 60 to 65%. The runs at three times the capacity had 25% steal time and a saturated generator, with which admission stored 35,000 to 44,000/s and no admission 87,000 to 233,000.

Of 4.9 µs more for each write on one core, the queues of admission take 0.6. The rest is spread over system calls and cache misses: commits at a twelfth of the delay need five times the flushes, and each tenant's appends arrive one by one.

| Tried on nodes of one core, one run each | Closed loops | Surge; the payers' p99 |
|---|---|---|
| No change | 154,000/s | 144,000/s; 38 ms |
| The fair queue serves a tenant for 8 KB | 174,000 | 158,000; 64 |
| That, and the window aims for 10 ms | 187,000 | 159,000; 69 |
| It serves a tenant for 32 KB | 217,000 | 151,000; 49 |

None was kept: the surge gains at most a tenth, and the payers pay for it.

### Where an overload's processor time goes

795034bf on nodes of two cores of a 32-core machine without steal time, one run each. The capacity is that of `capacity.yaml` without admission.

| Load | Stored a second | Of the capacity | µs a write | The payers' p99, ms |
|---|---|---|---|---|
| `capacity.yaml` without admission; with it | 323,000; 295,000 | 100%; 91% | 16.6; 17.2 | |
| `cpu-overload.yaml` at 2.6 times that, without admission | 330,000 | 102% | 17.3 | 475 |
| With admission | 275,000 | 85% | 18.4 | 51 |
| At 3.7 times | 247,000 | 77% | 20.8 | 37 |

The profiles of the first and the last run differ by 3.5 µs a write. The fair queue has 1.1 of them, smaller messages from and to the clients 1.3, and the heap of pending deadlines about 0.4.
That heap is now an array that each tick scans. On two shared cores, its part of the nodes' profiles fell from 1.8 and 2.3% to 0.6 and 0.4%, which is too little to show in the rate.

**What stands in the way.** The nodes use 5.1 of 6 cores with admission and 5.7 without, so the window that shortens the queue also idles them. The slowest payments still wait 8 to 9 ms for the leader's loop and 18 to 28 for replication,
and under 5 in admission. So 90% needs a deeper pipeline, and 20 ms a shallower one or a processor that the loop does not share. No setting of the window gives both.

### Rules

One constant went, the 30 ms of an overload's stalls, and no rule. The two packages have 101 named constants, counted without enumerations, against an aim of 25.
The new least rate cannot replace the rule for a proven delay above the target: very slow disks then kept queues of 220 to 340 ms. Without the longer wait that establishes a rate on busy processors, one step stored 0.81 instead of 0.92.
The 12 ms of a calibration, the 14 ms of the baseline and the 4 ms between flushes stay. They are 0.6, 0.7 and 0.2 times the latency target, but those factors were tuned and not derived.
