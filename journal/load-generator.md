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
