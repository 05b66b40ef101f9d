# Request paths and maintenance

The workloads measure many concurrent SDK appends. This entry times every other path that a user calls, and records what carrying out
the runbook found.

## On a saturated host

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

## On an idle machine

Three `fairlog dev` nodes with 8 groups, without TLS, and one caller, on an otherwise idle 8-core AMD EPYC virtual machine. The disk is its virtual root disk.
Small calls carry 1,000 bytes, and large ones 1,024 records of 8 KiB. Three runs of 97e86a9, alternating with 5081058 ("before"). A p99 is given from 200 calls.

| Path | Calls | tmpfs: p50, ms | Disk: p50, ms | Disk: p99, ms | Disk before: p50, ms |
|---|---|---|---|---|---|
| SDK append 1 KB | 2000 | 0.35, 0.33, 0.27 | 0.56, 0.51, 0.55 | 0.79, 0.72, 0.75 | 0.63, 0.52, 0.52 |
| SDK append 100 KB | 200 | 0.95, 0.79, 0.75 | 1.20, 1.06, 1.04 | 1.68, 1.45, 1.33 | 1.17, 0.96, 1.08 |
| SDK append 8 MiB | 20 | 13.9, 12.0, 11.7 | 17.6, 17.1, 16.8 |  | 15.8, 14.9, 15.3 |
| SDK Writer 20,000 x 1 KB | 5 | 154, 131, 123 | 228, 213, 198 |  | 203, 199, 198 |
| SDK read 1 KB | 2000 | 0.50, 0.36, 0.37 | 0.58, 0.49, 0.44 | 0.83, 0.73, 0.61 | 0.44, 0.44, 0.49 |
| SDK read 1 MiB of 1 KB appends | 50 | 2.06, 1.47, 1.42 | 3.1, 2.25, 2.02 |  | 2.04, 2.11, 3.3 |
| SDK read 8 MiB append | 20 | 12.0, 8.4, 7.8 | 14.3, 10.3, 9.7 |  | 9.8, 9.8, 12.5 |
| SDK resolve, stored | 2000 | 0.23, 0.15, 0.18 | 0.36, 0.24, 0.21 | 0.54, 0.38, 0.36 | 0.24, 0.23, 0.30 |
| SDK resolve, fence | 1000 | 0.44, 0.34, 0.34 | 0.77, 0.58, 0.61 | 1.00, 0.74, 0.83 | 0.62, 0.57, 0.80 |
| SDK append to tail 1 KB | 2000 | 0.36, 0.30, 0.29 | 0.63, 0.53, 0.58 | 0.83, 0.71, 0.78 | 0.58, 0.53, 0.80 |
| SDK append to tail 8 MiB | 10 | 20.9, 17.5, 17.0 | 24.2, 20.2, 24.6 |  | 18.7, 21.6, 26.0 |
| HTTP append 1 KB, direct | 2000 | 0.39, 0.35, 0.36 | 0.62, 0.61, 0.61 | 0.80, 0.81, 0.91 | 0.62, 0.57, 0.76 |
| HTTP append 8 MiB, direct | 20 | 19.6, 16.2, 14.9 | 22.7, 20.9, 23.4 |  | 34.7, 33.9, 45.5 |
| HTTP read 1 KB, direct | 1000 | 0.45, 0.35, 0.35 | 0.40, 0.40, 0.45 | 0.55, 0.59, 0.66 | 0.45, 0.42, 0.62 |
| HTTP read 8 MiB, direct | 20 | 11.3, 8.6, 8.7 | 10.7, 10.8, 11.1 |  | 27.3, 25.1, 39.0 |
| HTTP resolve, direct | 1000 | 0.23, 0.16, 0.15 | 0.24, 0.27, 0.24 | 0.40, 0.39, 0.38 | 0.29, 0.22, 0.36 |
| HTTP append 1 KB, forwarded | 2000 | 0.67, 0.50, 0.46 | 0.76, 0.75, 0.79 | 0.97, 0.97, 1.02 | 0.83, 0.73, 1.07 |
| HTTP append 8 MiB, forwarded | 20 | 48.7, 20.9, 20.6 | 25.6, 26.6, 29.4 |  | 43.4, 37.6, 48.7 |
| HTTP read 1 KB, forwarded | 1000 | 0.73, 0.58, 0.55 | 0.61, 0.62, 0.65 | 0.77, 0.80, 0.85 | 0.69, 0.65, 0.77 |
| HTTP read 8 MiB, forwarded | 20 | 21.1, 22.5, 18.4 | 16.7, 16.9, 17.7 |  | 35.0, 31.9, 36.5 |
| HTTP resolve, forwarded | 1000 | 0.46, 0.37, 0.37 | 0.41, 0.40, 0.41 | 0.58, 0.56, 0.59 | 0.46, 0.44, 0.55 |
| CLI --version | 30 | 5.6, 4.6, 4.4 | 4.4, 4.3, 4.5 |  | 4.7, 5.0, 4.9 |
| CLI append, one line | 30 | 10.5, 8.7, 8.9 | 9.2, 8.7, 9.3 |  | 9.8, 9.2, 10.5 |
| CLI read --limit 1 | 30 | 9.5, 8.5, 8.3 | 8.8, 8.4, 8.5 |  | 12.7, 11.6, 14.9 |
| CLI resolve | 30 | 8.9, 7.9, 7.9 | 8.5, 7.7, 8.4 |  | 8.7, 7.7, 10.7 |
| CLI import 200 MB from a pipe, 1000 B lines | 3 | 523, 422, 469 | 389, 398, 401 |  | 390, 369, 432 |
| CLI read 200 MB, 1000 B lines | 3 | 318, 432, 342 | 245, 259, 258 |  | 258, 233, 316 |
| CLI import 200 MB from a pipe, 32 B lines | 3 | 736, 691, 741 | 691, 670, 704 |  | 710, 697, 686 |
| CLI read 200 MB, 32 B lines | 3 | 983, 936, 1,000 | 879, 902, 958 |  | 957, 879, 887 |

A small append costs 0.3 ms on tmpfs, about twice a call that only the leader answers (a stored key), and the disk adds 0.2 ms.
A linearizable read has the same round trip to a majority and then a read job, so it costs about as much as an append on tmpfs. Its profile is
system calls and wake-ups, and nothing was changed. The machine's first run, which touched its memory for the first time, took three times as long for 8 MiB and is left out.
An 8 MiB SDK append on the disk was 10% slower than before in all three runs. No change to its path is known, and the cause was not found.

### Large HTTP requests

`protojson` took 24 ms of CPU to decode 8 MiB of records and 28 ms to encode them, mostly in examining base64 text one rune at a time.
The handlers now convert the records themselves. An append's other fields, and any body with unusual base64 or an error, still go through `protojson`,
so the accepted inputs and the error messages are the same. A direct append went from 34 to 46 ms to 21 to 23, and a read from 25 to 39 ms to 11, the same as with the SDK.
Another JSON library was not tried: it would need its own copy of the protobuf mapping.

### `fairlog read --limit 1`

It fetched a 1 MiB page. With 4 KiB for each requested record it went from 12 to 15 ms to 8 to 9 ms.

### A lone `Writer`

20,000 appends of 1 KB with 1,024 in flight, on the disk, three runs each:

| Variant | MB/s |
|---|---|
| `Writer` | 85, 88, 89 |
| `Writer`, `--admission none` | 192, 218, 225 |
| `AppendAsync`, no order | 229, 252, 223 |
| `Writer`, after half a second with 256 in flight | 278, 283, 250 |

The SDK was the first suspect, but its old and new versions are equally slow. The loss needs both `after_key` and fair admission, and the slow state
is stable. The credit windows were then 530 to 840 KB with 56 to 86 KB outstanding, so their size is not the limit.
[credits.md](credits.md#two-smaller-cases) has the cause and the fix, which doubled its rate on another machine.

## The cost of a unary call

A unary append cost three times an unbatched append of the SDK's protocol. The figures are CPU per call on all three nodes in `unary.yaml --tls`, with 4 scored seconds, on four cores of a host
with a load average of 20 to 60. Equal runs differed by 30%, so each percentage is from two or three clusters that ran at once on those cores. Equal builds then differ by about 3%.

| Change, alone | Result, for each run | Verdict |
|---|---|---|
| A cache of verified tokens | gRPC −12, −12, −13%; HTTP −11, −11, −6% | Kept |
| 512 stream workers in grpc-go | gRPC −7, −7, 0, −4, 0, −11, −3% | Kept |
| Growing the stack at the start of the handler instead | gRPC −5, −4, +3%. Stack growth only fell from 4.2 to 3.3% of the profile | Failed: the cost does not follow the depth |
| Small requests are read in place; one receiver for each call; no chunks for a point append | gRPC −2, −17, −1, −5%. Three earlier runs gave +3 to +7%, against a build of another base | Kept |
| No goroutine to end an HTTP call, one parse of the query, short responses without reflection | HTTP 0, −3, −7% | Kept |
| A stream's sender waits on one channel; its reader reuses the receiver and the message | Unbatched −1, 0, +4, 0, +1, +3%. `dense.yaml` with 1,000 tenants at 6,000/s: +2, −1, −1%, and the same p99 | No gain in time. Kept, because it removes four of the server's five allocations per append |
| All of them, with the other changes of the same half hour | gRPC −17, −17, −6%; HTTP −7, −12, −16%; `Read` −12, −6, −14%; `LookupKey` −14, −12, −11%; unbatched −5, −6, +4% | |

The token cache is the node's, and is keyed by the token's SHA-256. One entry for each connection would miss on every call of a proxy, and on the first of each new connection.
It holds only what the signature proves. Expiry is checked at each hit, and `checkToken` follows as before. A new `Verifier` starts without entries, which is all that a change of keys needs.

**The targets are missed.** Alone on the four cores, gRPC reached 64, 54 and 51% of the unbatched rate, and HTTP 59, 56 and 50%, against a target of 70%. The generator shares those cores,
so the ratio of CPU is lower: about 50%. An unbatched append took 43 µs in the quietest run and 50 to 78 in others, against 40. System calls are 30% of it.

Leaner use of the libraries cannot close the gap. Of 93 allocations for each gRPC append, 15 are the server's own, and of 88 by HTTP also 15. In the profile after the token cache:

| Path | The library, without sockets and TLS | The server's handler and accounting | Sockets and TLS | Engine, storage, peers and runtime |
|---|---|---|---|---|
| gRPC, 95 µs | About 25%: headers, the stream, its context and timer, and two more goroutines | About 20% | 21% | The rest |
| HTTP, 85 µs | About 15%: headers, and a goroutine that reads in the background | About 30%, a quarter of it JSON | 25% | The rest |

No single function of the handlers has more than 1%. Their time is mostly cache misses on objects that one goroutine creates and another uses.

### One tenant's rate

A tenant may use a quarter of the cores, at estimated prices. `unary.yaml --variant one-tenant`, on nodes that count four cores, in appends/s:

| Build | gRPC, three runs | HTTP, one run |
|---|---|---|
| With the token cache | 5,770, 6,190, 6,040 | 3,870 without the cache |
| [Saturation needs a standing queue](processor-isolation.md#false-saturation) | 8,800, 8,830, 8,810 | |
| `AppendCallWork` of 50 µs instead of 100. [Both were reverted, and restored with true prices](processor-isolation.md#true-prices) | 15,800, 15,770, 15,830 | 16,050 |

Both later rates are what the prices allow: 113 and 63 µs of one core. Nodes of 8 cores should therefore allow 31,600/s, which has not been run.
With a connection for each call, an append is charged 88 µs by gRPC, and the profile has about 60 off the event loop. Only an append that is stored gets the lower price,
because its share limits it too, and the other calls were not all measured again.

[direct-path.md](direct-path.md) continues with the design that bypasses both libraries.

## Forwarding to a silent leader

The forwarding client has one attempt, and the SDK lets a last attempt wait at a silent node. So an append waited until its connection was replaced. A forwarded call now uses the SDK's
watch for a new leader, and is sent again within its attempt. It stays `UNKNOWN` unless that succeeds. Seconds for one HTTP call through a follower, after SIGSTOP of the leader:

| Call | Before | After |
|---|---|---|
| Append | 2.50, 2.41, 2.40 | 0.25 to 0.30 in 18 runs |
| `Read` | 0.54, 0.53, 0.54 | 0.29, 0.28, 0.30 |
| `LookupKey` | 0.54, 0.54, 0.54 | 0.26, 0.30, 0.28 |
| `ResolveKey` | 2.58 and status 504, three times | 0.29, 0.27, 0.26 |

Within a second of the cluster's start, three appends took 0.46 to 0.59 s, and 4 s later none did. The cause is probably a slower election, and was not traced.
A notification from the node's own replica was not built: on 12 nodes, most forwarding nodes have no replica of the group, and the watch polls every 10 ms.
A trim was at first not repeated, because the second response would hide from the audit log what the first has deleted. It now is, and that response has no `previous_start_offset`,
so the entry is written without its old value. Four trims took 0.24 to 0.27 s. `CheckDeletion` uses the same watch.
`TransferLeader` names no tenant, so its forwarder polls the other replicas' reports every 75 ms, and sends it again once one has led twice in a row. The second poll lets a live leader answer for its own transfer.
It took 0.39 to 0.47 s in four calls on three nodes and 0.32 to 0.42 on six. Before, three of three ended with status 504 after 10 s. A leader that goes silent just after its transfer can cause a second one.
`GetTenant` omits the usage after 1 s. A consumer's change without a generation is not safe to repeat.

### Review of the unary paths and of forwarding

`fairlog check --tls` passed twice on nodes with the race detector, which reported nothing. Of about 150,000 unary appends through every node, with deadlines of 0.45 to 5 s and with kills, pauses and partitions, none was lost or stored twice,
and none with `NOT_STORED` was stored; only 6 had that outcome. A cached token was refused after its revocation and its expiry. HTTP bodies around 16 KiB read back unchanged, chunked or not, the `timeout` parameter and the 1 minute limit of a body fired,
and 600 abandoned requests kept no call. Not tried: the send timeouts of gRPC on real processes, and more tokens than the cache holds.

## Gaps that remain

- `fairlog read` of short lines takes 0.15 µs per record, a third longer than their import. Each record repeats its append's key and time on the wire.
- A CLI call takes 8 to 9 ms, half of which is the start of the process.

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

## A comparison with c141ecf on 32 cores, which steal time spoiled

Three alternating runs of c141ecf and 2b7be022 with TLS: `unary.yaml` for 7 s and `live-tail.yaml --variant saturated` for 14 s on nodes of two cores, and `dense.yaml` for 14 s.
Steal time reached 17, 2 and 26% in the first's runs of `dense.yaml`, and 0, 20 and 21% in the second's. Equal builds differ by a factor of two, so the gains above are neither confirmed nor refuted.

| Node CPU, µs | c141ecf | 2b7be022 |
|---|---|---|
| Unary gRPC append | 185, 136, 297 | 210, 102, 231 |
| HTTP append | 175, 178, 327 | 227, 121, 257 |
| Unbatched append | 82, 66, 117 | 116, 55, 134 |
| Tailed record | 21, 14, 48 | 20, 21, 29 |
| `dense.yaml`: appends stored per second, of 250,000 | 22,800, 15,200, 27 | 120,600, 54,000, 53,000 |

Both builds collapse on `dense.yaml`, also without steal time, and refuse over 500,000 payments. [many-clients.md](many-clients.md) has the causes.
