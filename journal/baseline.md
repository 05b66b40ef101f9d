# The baseline, and the full-length runs

`baseline` is commit 9fa1c5a: the first on which `demo.yaml`, `single-log-import.yaml` and `imports.yaml --scale 0.5` all passed, with the `fsync_delay` and kill checks.
It still has a crash bug that a975824 fixes ([history-checks.md](history-checks.md)), so use it only to compare speed.

One 32-core virtual machine. Latencies are the payments', in ms. Every run passed verification. The load average includes the run itself; other work shared the machine throughout.

## 9fa1c5a

| Workload | Load average | p50 | p99 | Worst tenant | Worst window | Other | Result |
|---|---|---|---|---|---|---|---|
| `demo` | 39 | 2.4 | 4.7 | 6.0 | 4.9 | | passed |
| `single-log-import` | 28 | 5.2 | 9.3 | 9.8 | 9.5 | 253 MB/s | passed |
| `imports --scale 0.5` | 61 | 4.0 | 9.7 | 13.4 | 10.4 | 78 MB/s | passed |
| `hollowmere` | 66 | 9.7 | 41.5 | 48.9 | 55.3 | 52 µs, 3.43 bytes per byte | **failed** |
| `slow-disk` | 50 to 72 | 5.9 | 17.3 | 18.8 | 27.9 | RSS 437 MiB, 67 MB/s | **failed** |
| `failover` | 49 | | 22.8 | | 33.5 | Outage 637 ms, recovery 1.39 | **failed** |

With fsync delayed by 150 ms from outside, on 3 nodes: any one, 1.2 to 6.2 ms for every append; any two, at least 152.8 ms. After SIGKILL of all nodes, 2,537 of 2,537 appends were there.

## Before it

| Commit | Workload | p50 | p99 | Worst tenant | Other | Result |
|---|---|---|---|---|---|---|
| 8c051e5, the first complete build | `imports --scale 0.5` | 6.1 | 37.4 | 88.6 | Load average 50 | failed |
| da43604 | `imports --scale 0.5` | 4.5 | 11.3 | 29.2 | The spare segment stall ([batching.md](batching.md)) | failed |
| da43604 | The same, `--admission none` | 4.3 | 19.5 | 35.1 | | failed |
| da43604 | `single-log-import` | 5.2; 5.1 | 9.2; 9.0 | 9.9; 9.5 | 260; 258 MB/s | passed |
| da43604 | `failover` | 8.7; 8.1 | 20.1; 16.2 | 25.1; 23.6 | Outage 624; 871 ms | failed; passed |

## Alternating runs on a contended host

A second machine of the same kind, running nothing else, while its host stole up to 4% of its CPU time and its disk's own fsync p99 was 10 to 32 ms, against 3 ms earlier that day. All failed.

| Workload | Commit | p50 | p99 | Refused | Imports, MB/s |
|---|---|---|---|---|---|
| `imports` | 8c051e5 | 13.5; 10.1; 10.7 | 369; 149; 717 | 26,031; 16,270; 46,977 | 111; 104; 99 |
| `imports` | da43604 | 17.5; 9.3; 9.4 | refused; 117; 307 | 63,143; 7,493; 11,476 | 131; 111; 122 |
| `cpu-limit` | da43604 | 14.3; 6.6; 15.7 | refused; 24.4; 75.8 | 1,493,631; 0; 7,473 | |

Both commits have the spare segment stall, so the host is not the only cause. Shortened runs on a quiet host, at 242354d and 41f3c06, gave 12.0 for `imports`, 13.4 for `flood` and 14.7 for `cpu-limit`.

## Not explained

- In `failover`, the second probe gets 32 to 39% more than the first, and the payments' p99 rises from 15 to as much as 33 ms. One disk then has 2 to 3 MB outstanding at 50 ms. The likely cause:
  background work delays it enough to be flagged slow, which exempts it from the windows, so elastic work keeps it saturated. A zone that returned at 70 s also led only one group at 103 s.
- Shortened `hollowmere` runs on the second machine stalled at 13 to 14 s in five of seven runs, before their fault. It did not happen on the first machine.

## 9fa1c5a on the second machine

| Workload | CPU time stolen | p50 | p99 | Other |
|---|---|---|---|---|
| `hollowmere-modelled` | about 16% | 13.1 | 27.6 | Imports 137 MB/s |
| `hollowmere` | about 8% | 1,303 | 47% refused | The disk's own fsync p99 was 141 ms |
| A program that only replicates and fsyncs, at 300,000/s with a slow zone, directly afterwards | none | 2.4 | 5.5 | 32 µs per write |

That program saw no stolen time at all, a minute later. It overwrites 128 MiB rings, where fairlog touches over 12 GB of disk or tmpfs before it reuses any. So some of the "host noise" may be
the host paying for fresh pages and blocks, which fairlog itself causes. This was not tested.

## a975824, on the first machine with nothing else running

| Workload | p50 | p99 | Worst tenant | Worst window | Other | Result |
|---|---|---|---|---|---|---|
| `imports` | 5.6 | 12.4 | 16.1 | 15.2 | 164 MB/s | passed |
| `flood` | 8.2 | 17.7 | 21.8 | 19.6 | Ratio 3.015, imports 95 MB/s | **failed** |
| `hollowmere` | 10.4 | 3% refused | | | Windows of 20 to 75 ms, then overload from 60 s, with the disk's own fsync p99 at 40 ms | **failed** |

`baseline` has no run of `imports` at full scale, `flood` or `cpu-limit`. Its neighbors a975824 and da43604, above, differ from it by a crash fix and the spare segment fix.

## 04f4a92

[batching.md](batching.md), [credits.md](credits.md) and [wal.md](wal.md) have the changes.

- Compilers used two cores of the first machine now and then during the first two of the three rounds.
- `failover`'s second probe no longer gains on the first: the ratio is 0.96 to 0.99. Which change cured it was not established.
- The stall at 13 to 14 s appeared in `cpu-limit` in the runs with the most stolen time, and was not explained.
- On the second machine, `baseline` stored more of `hollowmere` than 04f4a92 in two of three pairs, and imported more in `imports` in all three. The lower delay target gives up throughput on a disk that stalls.
- Wrong guess, or at least unconfirmed: that the second machine's disk sustains only 0.7 GB/s once the files exceed the host's cache. On a fresh machine of that kind, `fio` (12 jobs, synced 256 KiB writes,
  limited to 1,208 MB/s, six runs) held 1,174 to 1,208 MB/s over 14 GB for 45 s. Its longest sync was 27 to 50 ms, against 2 to 10 ms over 1.5 GB for 10 s. So the size of the files can explain the stalls, but not the lost
  throughput. That may be the particular host, the busy processors, or fairlog's own reads, new index files and discards.
- In `slow-disk`'s refill the device read 300 to 490 MB/s and discarded up to 618 MB/s. A removal step is charged 128 KiB, although its 2 MiB discard takes as long as writing about 1.5 MB. A higher charge was not tried.
- Not explained: `hollowmere-modelled`'s second with a p99 of 68 to 98 ms, at the start of the fault on the first machine. It did not fail a window on the second.
- `imports` with `--admission none` had a p99 of 86.5 ms, but with 9% of the CPU time stolen, against under 1% in the runs with admission. It is not used as the comparison.
- `hollowmere` on commits just before 04f4a92: p99 31.5 ms at full length, and 38.9 ms in a 45 s run beside 26.8 ms for 2167cfb. One pair cannot tell a regression from the device's drift.

Its figures, in ms, three runs each. "Second" is the second machine, alternating with `baseline`.

| Workload | p99 | Worst tenant or window | Second: 04f4a92 | Second: `baseline` |
|---|---|---|---|---|
| `imports` | 17.4, 11.6, 10.3 | Tenant 23.4, 15.6, 13.1 | 97, 110, 305 | 87, 852, 107 |
| `hollowmere` | 22% refused, 2.9% refused, 22.4 | | 38 to 39% refused | 34 to 48% refused |
| `hollowmere-modelled` | 19.6, 17.4, 16.3 | Window 33.0, 28.8, 38.4 | 15.9, 15.5, 15.3 | 26.2, 21.2, 20.2 |
| `flood` | 3,064, 16.4, 17.2 | Tenant refused, 22.4, 22.1 | 610, 96, 385 | 688, 598, 815 |
| `slow-disk` | 16.4, 13.9, 16.8 | Window 28.5, 25.0, 30.8 | | |
| `cpu-limit` | 25.6, 14.7, 14.3 | Tenant 31.7, 19.7, 20.2 | 14.5, 15.9, 16.5 | 35.6, 26.8, 25.9 |

## 8a973ee

A series of three rounds was stopped in the second, during `slow-disk`, to change what counts as a stall ([credits.md](credits.md#headroom-on-a-disk-that-stalls)). Its finished runs:

| Workload | p99 | Worst tenant; worst window | Passed |
|---|---|---|---|
| `hollowmere-modelled` | 14.2, 16.4 | 15.7, 18.2; 17.0, 17.9 | 2 of 2 |
| `cpu-limit` | 10.9, 11.7 | 15.9, 14.5 | 2 of 2 |
| `imports` | 10.9, 12.1 | 18.3, 18.6 | 2 of 2 |
| `flood` | 11.0, 13.0 | 15.7, 18.2 | 2 of 2 |
| `hollowmere` | 27.1, 14% refused | | 0 of 2. The program that only replicates had 6.0 and 19.7 right after |
| `single-log-import` | 8.2, 8.4 | 8.5, 8.7 | 2 of 2 |
| `failover` | 12.5 in the first | | 1 of 2: recovery ratios of 0.949 and 0.958 |
| `slow-disk` | 25.6, with refusals | | 0 of 1 |

`cpu-limit` at 840,000/s, just before, had a p99 of 211 ms with 0.4% refused. The generator was then 48 ms late at p99, and 80% of the CPU time was in use.

## 513680c

These were the documented figures until 32f49bb, from another machine of the same kind.

| Workload | p99 | Worst tenant or window | Passed |
|---|---|---|---|
| `imports` | 11.8, 11.1, 13.4 | Tenant 19.8, 18.7, 21.0 | 2 of 3 |
| `hollowmere` | 22.5, 18.4, 42% refused | Tenant 30.0, 26.4, refused | 0 of 3 |
| `hollowmere-modelled` | 15.3, 14.3, 13.2 | Tenant 16.5, 15.6, 14.1 | 3 of 3 |
| `slow-disk` | 13.4, 13.6, 11.4 | Window 22.4, 23.9, 26.1 | 0 of 3 |
| `cpu-limit` | 9.5, 14.5, 22.1 | Tenant 11.9, 17.0, 30.2 | 2 of 3 |

## 32f49bb

These were the documented figures until 71f0a7f.

| Workload | p99 | Worst tenant or window | Other results | Passed |
|---|---|---|---|---|
| `imports` | 11.1, 10.9, 12.0 | Tenant 13.4, 14.3, 15.9 | Imports 163, 162, 162 MB/s | 3 of 3 |
| `hollowmere` | **23.0**, **1.6% refused**, 17.8 | Tenant **30.7**, **refused**, **23.4** | Imports 36, 36, 36 MB/s | 0 of 3 |
| `hollowmere-modelled` | 16.8, 15.6, 15.7 | Tenant 18.4, 17.0, 17.2; window 18.4, 17.2, 17.7 | Imports 442, 477, 494 MB/s | 3 of 3 |
| `flood` | 14.5, 12.2, 11.8 | Tenant 18.6, 16.9, 15.9 | Heavy flood **73,000**, 95,000, 105,000/s, split 3.01, 3.01, 3.01 to 1 for weights of 3 to 1 | 2 of 3 |
| `single-log-import` | 8.9, 8.3, 8.1 | Tenant 9.2, 8.5, 8.3 | Imports 207, 223, 254 MB/s. Without them, 04f4a92 had a p99 of 5.4 | 3 of 3 |
| `slow-disk` | 14.5, 13.0, 15.8 | Window **21.1**, **24.2**, **32.4** | RSS 463, 468, 455 MiB | 0 of 3 |
| `failover` | 13.8, 15.4, 13.0 |  | Longest outage 813, 1219, 824 ms; capacity after over before 1.042, **0.834**, 0.972 | 2 of 3 |
| `cpu-limit` | 15.0, 14.9, 10.4 | Tenant 19.6, 18.7, 12.2 | At 840,000/s, an earlier commit had 211 ms | 3 of 3 |

`bursts` passed 1 of 3 and `hostile-clients` none. On a second machine, alternating runs of `hollowmere-modelled` gave 51.5, 18.2 and 18.7 ms on `baseline`, and 14.8, 14.9 and 15.7 on 32f49bb.

## 71f0a7f

The series was interrupted once, during `slow-disk`, because its first runs of `flood` and `hollowmere-modelled` looked like regressions. The device's counters and the steal time point to the host for both, but `flood` was not compared with 32f49bb directly. All finished runs are in the performance page.
One commit earlier, `flood` failed too, with a p99 of 25.1 ms and a heavy flood of 54,000/s, at 22% steal time.
Two adjacent pairs of `hollowmere-modelled` then gave 16.2 and 14.7 ms at 476 and 477 MB/s, against 16.9 and 14.3 at 441 and 465 on 32f49bb.
`imports` with `--admission none` had a p99 of 22.9 ms, but at 9% steal time, so it did not replace the plot.

These were the documented figures until 9142559. The two series did not alternate, so they do not compare the commits.

| Workload | p99, ms | Other results | Passed |
|---|---|---|---|
| `imports` | 9.8, 10.2, 9.7 | | 3 of 3 |
| `hollowmere` | **3.1% refused**, **3.9% refused**, 13.9 | Worst tenant **20.2** in the third | 0 of 3 |
| `hollowmere-modelled` | **20.9**, 16.2, 14.7 | | 2 of 3 |
| `flood` | **152.6**, 13.6, 17.4 | Worst tenant **21.9** in the third | 1 of 3 |
| `single-log-import` | 8.6, 9.0, 8.3 | | 3 of 3 |
| `slow-disk` | 11.8, 14.1, 16.4 | Window 19.7, **47.6**, **85.0**; RSS 527 to 539 MiB | 1 of 3 |
| `failover` | 13.4, 13.1, 13.1 | Capacity 0.997, 0.958, **0.880** | 2 of 3 |
| `cpu-limit` | 15.9, 14.0, 11.3 | Worst tenant **25.6** in the first | 2 of 3 |
