# Request paths and maintenance

The workloads measure many concurrent SDK appends. This entry times every other path that a user calls, and records what carrying out
the runbook found.

## Method

Three `fairlog dev` nodes with 8 groups on tmpfs, without TLS, and one client that makes one call at a time. Small calls carry
1,000 bytes, and large ones 1,024 records of 8 KiB. A p99 is given from 200 calls. Other work kept the 32-core host at a load average
of 45 to 53, so a wake-up often waited for a core, and equal runs differ by a factor of two. A real disk adds its fsync to each write.
Run 1 precedes the change to `fairlog read` below, and run 2 follows it.

| Path | Calls | Run 1: p50 / p99, ms | Run 2: p50 / p99, ms |
|---|---|---|---|
| SDK append 1 KB | 2000 | 0.8 / 2.6 | 1.2 / 3.0 |
| SDK append 100 KB | 200 | 2.8 / 6.0 | 3.4 / 9.9 |
| SDK append 8 MiB | 20 | 45.0 (186 MB/s) | 41.4 (203 MB/s) |
| SDK Writer 20,000 x 1 KB | 5 | 352.3 (57 MB/s) | 162.8 (123 MB/s) |
| SDK read 1 KB | 2000 | 1.4 / 5.7 | 2.0 / 4.5 |
| SDK read 1 MiB of 1 KB appends | 50 | 7.6 (138 MB/s) | 7.3 (144 MB/s) |
| SDK read 8 MiB append | 20 | 27.1 (310 MB/s) | 26.6 (315 MB/s) |
| SDK resolve, stored | 2000 | 0.9 / 2.8 | 1.2 / 2.8 |
| SDK resolve, fence | 1000 | 1.6 / 4.2 | 2.0 / 4.0 |
| SDK append to tail 1 KB | 2000 | 1.2 / 3.0 | 1.5 / 3.6 |
| SDK append to tail 8 MiB | 10 | 57.5 (146 MB/s) | 54.9 (153 MB/s) |
| HTTP append 1 KB, direct | 2000 | 1.4 / 3.7 | 1.6 / 3.3 |
| HTTP append 8 MiB, direct | 20 | 149.2 (56 MB/s) | 87.0 (96 MB/s) |
| HTTP read 1 KB, direct | 1000 | 0.8 / 5.6 | 1.8 / 4.5 |
| HTTP read 8 MiB, direct | 20 | 131.8 (64 MB/s) | 75.6 (111 MB/s) |
| HTTP resolve, direct | 1000 | 0.3 / 4.2 | 1.0 / 4.0 |
| HTTP append 1 KB, forwarded | 2000 | 1.2 / 7.5 | 2.5 / 5.9 |
| HTTP append 8 MiB, forwarded | 20 | 228.1 (37 MB/s) | 97.2 (86 MB/s) |
| HTTP read 1 KB, forwarded | 1000 | 1.8 / 9.9 | 3.5 / 8.3 |
| HTTP read 8 MiB, forwarded | 20 | 128.4 (65 MB/s) | 100.8 (83 MB/s) |
| HTTP resolve, forwarded | 1000 | 0.6 / 7.4 | 2.4 / 6.9 |
| CLI --version | 30 | 18.2 | 15.3 |
| CLI append, one line | 30 | 62.9 | 37.7 |
| CLI read --limit 1 | 30 | 86.1 | 46.1 |
| CLI resolve | 30 | 44.7 | 36.5 |
| CLI import 200 MB from a pipe, 1000 B lines | 3 | 1,525.6 (131 MB/s) | 1,218.5 (164 MB/s) |
| CLI read 200 MB, 1000 B lines | 3 | 1,222.3 (164 MB/s) | 821.5 (243 MB/s) |
| CLI import 200 MB from a pipe, 32 B lines | 3 | 1,554.9 (129 MB/s) | 2,815.6 (71 MB/s) |
| CLI read 200 MB, 32 B lines | 3 | 4,349.8 (46 MB/s) | 3,231.6 (62 MB/s) |

## The worst gap: `fairlog read`

Reading 32-byte records back was three times slower than importing them. Reads were not among the main costs in the nodes' profile. The command requested
a 4 MiB page, decoded it, printed it and only then requested the next, so the node and the client worked in turn.

Seconds of wall time, three runs each, alternating with the variant that it is compared to:

| Variant | 200 MB of 33-byte lines | 500 MB of 1,001-byte lines |
|---|---|---|
| Pages | 4.5, 4.8, 4.8 | 1.9, 1.9, 2.0 |
| Pages, 128 MiB between collections | 4.2, 4.2, 3.9 | 1.7, 1.9, 1.8 |
| Pages with that heap, later | 6.3, 5.2, 4.8 | 2.4, 2.2, 2.2 |
| `fairlog tail` with a large `GOGC` | 3.9, 3.0, 2.9 | 1.9, 1.6, 1.6 |
| Pages, later again | 5.1, 5.8, 5.0 | 2.0, 2.1, 2.0 |
| **A first page, then `Tail`, with that heap** | 2.4, 2.4, 2.2 | 1.2, 1.2, 1.1 |

The first guess was garbage collection. It was a third of the CPU time, but ran on other cores, and removing it gained about 10%.
Prefetching cannot help by itself, because the next offset is known only once a page is decoded, and decoding is the cost. `Tail`
already overlaps the two sides. The first page still comes from `Read`, which fixes the end offset linearizably. The command's
peak RSS is 214 MiB. What remains is 0.4 µs of decoding per record: each repeats its append's key and time.

## Gaps that remain

- A large HTTP request takes two to five times as long as with the SDK. `protojson` was 81% of the append handler's CPU time and 95% of
  the read handler's. A second JSON codec was not built: bulk clients have gRPC.
- One import reaches 130 to 200 MB/s here, since a `Writer` has one bulk append in flight.
- A CLI call takes 35 to 85 ms, of which 15 to 18 ms is the start of the process.

## A 5 GB import

`fairlog append --file` with 5.0 GB in 5,040,000 lines, one run: SIGKILL after 17 s at 53%, then 11.3 s to hash the file, verify
2.8 GB and append 2.2 GB. Peak RSS was 121 and 119 MiB, and at most 241 MiB on a node. `fairlog read | cmp` found the log identical to
the file. A third run took 7.6 s and appended nothing.

## Rolling restart

12 nodes, 64 groups, 10,000 payments/s with one attempt each, and 16 MB/s of imports. Each node in turn gets `safe-to-stop`, SIGTERM,
a restart and a wait for `/readyz`. One 60 s run each, verified by `fairlog bench --external-faults`.

| Build | Host | Payments acknowledged | Refused | Unknown | p99, ms |
|---|---|---|---|---|---|
| One 250 ms transfer timeout | Saturated (load average up to 70) | 580,861 | 0 | 210 | 444 |
| 250 ms, then 650 ms to campaign | Busy (about 48) | 581,071 | 0 | 0 | 7.5 |
| The same | Everything on 4 cores shared with other work | 581,071 | 0 | 0 | 242 |

No import failed, but in the two saturated runs their p99 was 28 s and 20 s.

The unknown outcomes were `LEADERSHIP_LOST`. A transfer held admission for 250 ms, and then resumed it even if the successor had
already been told to campaign. That order cannot be withdrawn, so a late successor deposed a leader with appends in flight. A simulator
test with a successor that pauses for 320 ms fails with the old timeout and passes with the new one. The price is up to 650 ms of
held appends if the successor dies at that moment. A successor that is later still gives unknown outcomes, which a retry resolves.

## What the runbook found

| Finding | Cause | Change |
|---|---|---|
| `safe-to-stop` allowed stopping a node while another's fsync had hung for 5 s | A follower was current while its send window had room, and an idle group has no lag at all | 750 ms of lag is lagging, and a disk with a 1 s old fsync is in no quorum |
| `status` reported no problem while imports got `DISK_FULL` | On a small disk, it warned below 1/10 free, and refusals begin below 1/8 | It warns below 1/6 |
| A forwarded append to a group without a leader sometimes got 504 instead of 503 | The SDK resent it just before the deadline, which cut that attempt off | A long-redirected write is not resent in its last 100 ms |

A first lag threshold of 1 s never triggered, because admission forgets an entry after 1 s.
