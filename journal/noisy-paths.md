# Delay that no tenant causes

## Problem

On 12 machines, payers alone had 503,626 refusals with admission and none without. One triple had a node with 57% steal time beside the slow zone, and committed in 150 to 190 ms for 25 s.
Beside floods, a typical payment spent 57 ms in replication against 12. `noisy-step.yaml` on four cores refused up to 535,000.

The admission model got those machines' noise and the SDK's windows (`model_noise_test.go`), and then showed the same. Its trace of a node that has half of its speed for 3 s:

1. The queue of that time holds the in-share band, so appends wait, establish no rate, and their tenants are backlogged.
2. The shares then decay to the fair rate of a collapsed window: 12 KB/s for each unit of weight. The payers now count as floods.
3. When the node recovers, the path idles at two thirds of its capacity while the busiest payers wait 5 s in the SDK.

## Decision

A leader cannot tell an overload from a slow machine by the delay. But it can see stalls, and while they break the target, holding an established load protects nobody. [The rules](../docs/admission-rules.md#noisy-paths) have four parts:

| Part | File | Why |
|---|---|---|
| A path is noisy after stalls | `noise.go` | A quiet path behaves exactly as before, so no earlier test changed |
| A second token bucket at twice the steady rate | `steady_rate.go` | It only adds service, so a wrong rate starves nobody |
| The windows count from the lowest probe where the shares load the path | `path.go` | The baseline includes the floods' queue there |
| The SDK's window covers 250 ms of the share | `tenantlimit/append.go` | The node sees no append in transit. With over 50 ms in the network, the window fell to 256 KiB, and a wait of 20 ms shrank it further |

## Results in the model

95 MB/s of payments on a path of 170, for 20 s. Cells are the p50/p99 in ms at seed 1, and the refusals of three seeds.

| Noise, with a slow zone | `--admission none` | Payers alone: before | Now | Beside floods and imports: before | Now |
|---|---|---|---|---|---|
| Stalls of 50 to 400 ms | 11/395 | 11/368 | 11/395 | 24/398 | 15/413 |
| Also a node at half speed for 3 s in 10 | 25/582 | 21/1,868; **96** | 25/579 | 41/4,696; **9,073** | 45/617 |
| 25% steal time, and stalls of nodes, disks and clients | 26/527 | 28/662; **61** | 26/527 | 114/2,023; **1,789** | 46/553 |
| Both followers slow | 445/1,399 | About 280/5,250; **144,000** | 497/1,139 | Not measured | 458/1,165; **3,242** |

"Before" has the earlier SDK window, and other draws of the noise. On real processes, `noisy-step.yaml` on four cores had 534,942 refusals before and a p99 of 143 ms without any now.
With three shards on six cores it has 121 ms, and 122 without admission.

Each part's gain alone:

| Part | Case | Without | With |
|---|---|---|---|
| The steady bucket | A node slows down, payers alone | 21/1,868, with refusals | 23/790 |
| The SDK's window | The same, with `--admission none` | 23/881 | 23/588 |
| The lowest probe | Floods beside stalls | 46/420, floods 53 MB/s | 13/404, 35 MB/s |
| The least rate at the actual delay | A step at 40% steal time, seed 2 | 27/4,920; 2,679 refused | 22/125 |

At six new seeds, the model's earlier tests miss 17 checks, against 24 before, all in tests that missed before too. Caller pools, `overload.yaml`, `flood-alternating.yaml`, `flood-growing.yaml` and a quarter of `production.yaml`
ran once on each side, on six cores of a host with a load average above 100 and up to 23% steal time. They showed no difference beyond that noise, and prove no limit.

## A long delay without a stall

A second run on 12 machines still refused the busiest payers of two leaders, whose commits took 15 to 200 ms throughout. Its metrics do not show whether their paths counted as noisy.
The model refuses in the same way if a link's delay drifts above 40 ms without a stall: the known delay is at most 40 ms, so every probe is a full one. Two more kinds of evidence cure that.

| Evidence | Refused at six seeds |
|---|---|
| Stalls and slow disks only | 276,617 |
| Also a delay that ends by itself on a noisy path | 276,189 |
| Also two probes in a row above 40 ms, with the shares held | 0, and the p99 is within 6% of that without admission |

One such probe was too few: the queue of a slower disk passed for noise, with 6,561 refusals. Three were too many: 552 refused. On processes with 70 ms between the zones and 122 MB/s of payments, the p99 fell from 170 to 78 ms, against 76 without admission.
These two have not run on separate machines.

## What failed

| Tried | Result |
|---|---|
| A tenant is either steady or not, and a steady one has a share of twice its long average | Whoever fell out of the class waited behind a window that the others' queue had collapsed: up to 50,000 refused. Three definitions of the class failed alike |
| A steady rate averaged over 5 s | Half of the true rate after a ramp of 4 s |
| One full probe that stays above the target makes a path noisy | The least in-share rates do not drain a slow disk, so true overloads passed as noise |
| Any gap beyond the last commit's delay is a stall | One flush of a long queue is such a gap, so an overload kept itself noisy |
| Any commit by a slow disk shows two slow replicas | Saturated disks are all flagged slow |
| Only a timely disk of the leader shows two slow replicas | On processes, with a node paused for 40% of the time beside a slow zone, slow leaders could not hand off: 14,852 refused, against 27,589 before the change. With any timely replica none, and a p99 of 303 ms against 516 without admission |
| An overloaded volume only suspends the noise | It reports that only while it stalls. Floods that ramp past a throttled disk gave 183 ms for 10 s, against 25 for 5 s before the change and 26 now |
| A new backlog may use the in-share band, or its waits establish a rate | Steps were faster, but floods became steady: a median of 120 ms against 36 |
| The allowance falls gradually with the floods' part of the load | Floods beside few payers lost up to a quarter of their goodput |
| A stall does not end a lasting backlog, and keeps the fair rate | Little gain, and established tenants kept a slower disk full |

## On 12 machines

One run each of af7b8cfd, which lacks the long delay, slow leaders and the overloaded volume. These machines were quieter than the first, so only the first two rows compare.

| Load | Result |
|---|---|
| Payers and a slow zone | No refusal; a p50 of 15.9 ms and a p99 of 219 |
| The same with `--admission none` | No refusal; 15.6 and 202 |
| Floods and imports too | **99,500 refused,** in one triple. The other triples had 17 to 19 ms |

**What stands in the way of the paired limit.** That triple committed in about 200 ms for 70 s, also between the neighbors' periods, with 15% steal time on both fast nodes. It refused nothing for 48 s.
Its windows still had 200 to 900 KB, and carried up to 5,000 appends a second beyond the shares. The likely reason is that the lowest probe rises tenfold in 24 s. A bound on it would starve imports between distant zones, and was not tried.
The limit also allows only 0.5 points more payments over 20 ms. In the model, floods still add 4 to 25 points where the payers alone have 5 to 60%, because they get 3 ms on a path that already misses the target.

`overload.yaml` at 30% of its load and disks, alternately: the payers' p99 was 16.5, 20.7 and 38.4 ms before, and 22.0, 20.2 and 21.5 now. The surge stored 39,000 to 43,000/s, and 37,000 to 41,000.

## Cost

[An overload by established tenants](bugs/overload-after-a-stall-is-tolerated.md) is throttled about 5 s later on a noisy path. Floods beside many payers get a third to two thirds less there.
