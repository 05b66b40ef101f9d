# Shares that always apply

This replaces the overload detection of [scheduler.md](scheduler.md), and the baselines, floors and headroom of [credits.md](credits.md).
[pacing.md](pacing.md) has since replaced its windows.

## Problem

In cd4b575 a share applied only once overload had been detected, and sixteen rules chose an append's band. Floods that started together or grew slowly
stayed under them, a reservation of 20 MB/s delivered 15, and three nodes that could store 300,000 appends/s stored 49,000 to 98,000.
Nine rules could be disabled with every test passing, because the model had one leader and no noise.

"Model" below is the deterministic model in `internal/engine/admission`: three leaders on three disks, with CPU cost, jitter, steal time and token buckets.
Its latency is the payers' worst p99 of any second, in ms. Real runs are single, shortened, and on hosts with steal time unless stated.

## What a share must be

Pure max-min fairness fails `overload.yaml`. Its surge leaves 65 appends/s per unit of weight, and its busiest payer sends 154. The four payers above the
fair rate send 8% of all payments. So a tenant must keep an established rate against newcomers, and that needs a bound, or the first flood keeps the disk.
The bound is 8 times the fair rate. With 4, the model's busiest payer was backlogged (737).

| Step | Case in the model | Before | After |
|---|---|---|---|
| The in-share band has a window too, with the highest delay limit | 1,000 floods of one 8 KB append start together | | 21.4 |
| Steady tenants may exceed it | The same | 21.4 | 16.2 |
| New tenants share 32 KiB per round trip | The worst of seven kinds of floods that start together | 17.8 | 9.6 |
| A share is at most a quarter of `point_capacity` | One flood grows slowly | 21 | 12 |
| A share does not grow beyond the fair rate during contention | 3,000 closed loops of one append, which became in-share one by one; worst of 6 seeds | 622 | Under 17 |
| A backlogged tenant's share uses the over-share window | The disks fall below the floods' guaranteed rates | 20 to 415 | 14 |
| Only a steady tenant keeps its tokens when it must wait | 200 floods grow slowly; seconds over 20 ms in 6 seeds | 13 | 4, and 0 once the tokens also end with the steadiness |

Each row was measured on the design of its time. The budget of new tenants has a price: the first second of a step from 0 to 600,000/s went from 24 to 59.

## The baseline

A leader cannot infer its path's unloaded delay, since the other leaders' queues look like distance. So it is measured: the leaders pause their elastic bands together,
by a clock that each adopts from its neighbors' statuses. The pause is two round trips in 640 ms.

Probes do not pause in-share appends, so a queue of those raises the baseline. The in-share band therefore trusts a probe only up to 5 ms, and accepts more only after
halving its load has not lowered the delay.

| Option | Case in the model | Without | With |
|---|---|---|---|
| Pacing | A lone importer on a disk of 250 MB/s with 3 ms flushes | 159 MB/s | 236 MB/s |
| | The same for a lone flood on real processes, 125 MB/s | 64 MB/s | 79 and 84 |
| Growth of at most a doubling per 20 ms | Floods on a token-bucket disk, after the first second | 26 | 10 |
| One late round trip cuts at most an eighth | Goodput with 20% steal time, 3 seeds | 64 to 78 MB/s | 73 to 87 |
| An unused window falls by 5% per round trip, not to its use | The same | 69 to 77 MB/s | 74 to 85 |

## On real processes

One shortened run each on a quiet 32-core host, at cd539d7. Latencies are the payments' p99.

| Workload | Over-share allowance of 3 ms (kept) | 4 ms |
|---|---|---|
| `overload.yaml` | 12.6; surge 134,000/s | 14.2; 136,000/s |
| `floods-together.yaml` | 12.1, worst second just under 20; 86,000/s | 13.8, worst second 15.9; 91,000/s |
| `flood-growing.yaml` with a ramp of 3 s | 14.1, worst second 18.2; 95 MB/s | |
| `three-nodes.yaml` at 300,000/s | 230,000/s stored in the host's first run. Then all of it, at 16.8 | |
| `three-nodes.yaml` | 333,000/s, and 400,000/s without admission | |
| `cpu-overload.yaml` on two cores, whose capacity is 480,000/s | At 360,000/s: 94, all stored. At 750,000/s: 44, with 289,000/s stored | |
| `hollowmere-modelled.yaml` | 44, with 262 MB/s of imports. Without admission 92 and 450 | |

One further run each at 6903b85. Only `failover.yaml` and `reservation.yaml` had their full length.

| Workload | p99 | Steal time | Notes |
|---|---|---|---|
| `overload.yaml` | 13.2 | 0.1% | Surge 136,000/s |
| `reservation.yaml` | 10.9 | 0% | 99% of the reservation |
| `failover.yaml` | 17.0 | 0.5% | Recovery ratio 1.03 |
| `imports.yaml` | 9.0 | 0.6% | 174 MB/s |
| `floods-together.yaml` | 18.4 | 1% | Worst second 35.6. The seconds before the floods had 13 to 25 |
| `hollowmere-modelled.yaml` | 35 | 23% | 274 MB/s. cd4b575, at 29%, refused 184,000 payments and imported nothing |
| `fresh-disk.yaml` | 412 | 0.3% | 7 to 12 in every second but the last. The cause was not traced |
| `flood.yaml` | 272 | 4.6% | 15 to 23 for 18 s, then up to 426. At cd539d7 it had 864 and refusals. The cause was not traced |

## What failed

- **An in-share window for each disk.** A disk that commits did not wait for never saw its cut help, so it accepted the delay. The majority then moved to it, and the next disk did the same.
  There is now one in-share window, on the commit delay.
- **A gradual cut.** At the limit, the leaders' windows drift against each other, and the one that loses half of its own concludes that the delay is not a queue.
- **A separate queue for established tenants,** smallest rate first. It needed a starvation guard and a timer, and 200 slow floods still gave 35.
- **A delay limit for the elastic bands below that of the in-share band.** With a baseline near 10 ms, floods got 6 MB/s of 125.
- **Shrinking the elastic windows only for a delay of three round trips,** sampled at the newest entry of each acknowledgment. The simulator's payments had a p99 of 23 ms, against 14 with the mean over all entries.
- **The higher of two probes as the baseline** would trust one stall. **The lower** idled the disks under jitter. It is the median of three.
- **Raising the elastic baselines when a cut is undone.** It helped in one seed of three.
- **Headroom.** A busy host's pauses counted as stalls. It reached 0.4 within 12 s, and the floods of `floods-together.yaml` fell to 20,000/s. A zone that had been slow kept it for 40 s.
- **Room on every healthy replica.** One node with scheduling delays of 10 to 34 ms held a leader at 15 MB/s while its commits took 3 ms. Now a minority replica only has a bound on its lag.
- **A catch-up limit for each group.** In `flood-leader-change.yaml` the groups that had caught up took the disks, and the others had not caught up after 18 s.
  One limit for the node lowered the p99 from 38 to 21 ms, and the floods' refusals from 65,000 to none.
- **One bulk delay limit for every window size.** A second leader's importer got a 78th of the first one's rate in the model. Now they are within a factor of two.
- **One over-share allowance.** Three nodes offered 360,000/s stored 189,000 with 4 ms, and all of it with `--admission none`, yet a lone flood on modelled disks needed 2.5 to 3 ms for a p99 under 20.
  Applying the short allowance to the leader's own disk and the long one to the others gave that flood 23 ms instead of 17. The allowance now depends on the disk's part of the delay.

## Wrong guesses

- That the payers' spikes beside 200 slow floods came from false baselines. Five rules were tried on that guess, and none helped. A log of each late payment showed
  steady payers behind floods in the promotion queue.
- That twice the window is enough for stalls. On twelve virtual machines whose commit delay moved between 8 and 30 ms, one run at 300,000/s refused payments throughout.
  With such a delay and a stall each second, the model's mean p99 was 60 to 98 against 50 to 55 without admission, with refusals in 3 of 4 seeds.
  A floor of twice the usual rate times the age of the oldest uncommitted entry gave 50 to 56 and none. A factor of 1.25 gave 54 to 79.

## Known costs

- A new leader knows no established rates, since followers no longer measure them. During contention, a tenant above its fair rate loses the excess at a leader change.
- A step of the commit delay from 3 to 30 ms, under 100 MB/s of payments, backlogs the busiest payers for up to a second, and refuses some in 1 of 3 seeds.
- With 20% and 50% steal time and processors as the bottleneck, the model keeps about 60%, and in some seeds only 35%, of the goodput that it has without admission.
- An in-share append costs about 70 ns and a backlogged one 170 ns, on a busy host, without allocation (`go test -bench Admission ./internal/engine/admission`).
