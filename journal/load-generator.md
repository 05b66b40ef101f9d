# The load generator

**Problem.** The generator shares 32 cores with 12 nodes, must offer up to 1,000,000 appends/s with a send lag p99 under 2 ms,
and must remember every append of a 30-minute run for verification.

**Design.**
- One goroutine per sender draws Poisson arrivals and wakes at most once per millisecond. There is no timer or goroutine per append.
- A record is a slice of one random pool, chosen by a hash of its key, and a random key is a function of its sequence number.
  An append therefore costs 8 pointer-free bytes of history: tenant, outcome and offset.
- Verification requires each tenant's stored appends to cover its offsets exactly once. Looking up each refused key was the
  alternative; coverage needs no request, and also sees a duplicate in a range that retention has already trimmed.

**Measurements.** One 5 s run each, 2,700 tenants, 1 KB records, 4 clients, on a 32-core host that was running other work (load
average 7 to 50). The lags say more about that host than about the generator.

| Setup | Offered per s | Achieved | Cores | Lag p99, ms |
|---|---|---|---|---|
| No SDK (`BenchmarkMillionAppendsPerSecond`), counters shared by all senders | 1,000,000 | all | 2.2, 2.2 | 2.3, 3.5 |
| The same with counters and random state per sender | 1,000,000 | all | 1.6 | 6.5 |
| SDK, 12 listeners that only acknowledge | 300,000 | all | 8.4, 6.3 | 40, 14 |
| The same, `GOMAXPROCS=6` | 300,000 | all | 4.2 | 6.1 |
| The same, all cores, 500 µs send interval | 300,000 | 285,000 | 5.5 | 365 |
| SDK, 12 listeners that only acknowledge | 1,000,000 | 578,000, 468,000 | 16.6, 9.4 | seconds |
| The same, `GOMAXPROCS=12` | 1,000,000 | 483,000 | 10.4 | seconds |
| The same, all cores, 500 µs send interval | 1,000,000 | 631,000 | 15.0 | seconds |

The wrong guess was that a few shared atomic counters per append are free. They were over a third of the first profile.

The goal of 1,000,000/s through the SDK is not shown. In that profile, socket writes took 13%, the Go scheduler 14%, mutex
acquisition 7%, and recording the results 8%. It needs a run on an idle host, then more `clients` and a lower `GOMAXPROCS`.

## The send interval

A sender that woke once per millisecond added 0.65 ms to the median, which is too much beside a goal of 1.5 ms. It now wakes every 100 µs,
through a timerfd, because an idle Go process rounds its timers up to a millisecond. The two changes were not measured apart.
`BenchmarkOpenLoop`, without the SDK, with `GOMAXPROCS=12` on a 32-core host at a load average of 30, two runs each:

| Offered per s | Interval | Cores | Lag p50, ms | Lag p99, ms |
|---|---|---|---|---|
| 300,000 | 1 ms | 0.68, 0.68 | 0.66, 0.66 | 4.1, 3.7 |
| 300,000 | **100 µs** | 1.7, 1.5 | 0.11, 0.12 | 1.4, 2.2 |
| 1,500,000 | 1 ms | 2.3, 2.4 | 0.64, 0.66 | 1.2, 1.3 |
| 1,500,000 | **100 µs** | 3.9, 4.2 | 0.10, 0.10 | 1.7, 1.1 |

The accuracy costs 0.9 to 1.7 cores. `million.yaml` needs every core and has no limit on the median, so `scripts/benchmark` runs it at 1 ms.

The profile is flat: no function has over 7%, and the largest are clock reads and cache misses on the operations that pass between a sender and
the collector. The binary search for a Zipf tenant had 6%. A guide table has under 5%, so the guess that branches were its cost was mostly wrong.
1,500,000/s has not been offered through the SDK to real nodes.

## Results that could mislead

| Defect | Correction |
|---|---|
| An empty histogram has a p99 of 0, which met every limit | A run fails if it, or an in-share population, scored nothing |
| With 3 s of retention, nearly every record could be trimmed before the read-back | Samples during the load. A run that compared no payload fails |
| Goodput counted all acknowledgments until the end, over the active time only. The backlog of `overload.yaml` can drain for 10 s after its 35 s, which would add 29% | Only acknowledgments within an active window count |
| Disk bytes were those that the nodes passed to the kernel | The block device's counters, where there is one |

A tail cannot keep what it receives, and the history's offsets are complete only after the load. So a tail or sample keeps a sum of hashes of key, offset
and size for each range, which the verification recomputes. Catch-up compares offsets with those acknowledged 250 ms earlier. The age of
the records received was the alternative; it would not notice a tenant that receives nothing.

## rebuild.yaml

9b0dbd5 halved its small appends, added imports in their place, and doubled the time between wipes from 40 to 80 s. The commit gives no reason.
Refills took 53 to 72 s at about that time ([long-running.md](long-running.md)), so the second wipe would have come before the first refill ended.
They later took 18 to 25 s on the lighter load. The original load is restored, with a `max_refill` of 35 s.
