# Independent check of format version 4

A model that wrote none of the product listed the promises of the README, the manual and the changelog, and checked them on real processes.
It found no lost record and no wrong answer. It found one [open issue](bugs/calibration-mistakes-pauses-for-a-limit.md) of the disk calibration, and two broken promises, which are fixed:

| Promise | Finding |
|---|---|
| Floods leave imports about a quarter of the spare capacity | Imports of unequal weights [decayed to 7%](bugs/leaders-all-give-way-on-noise.md) |
| A 503 of `/readyz` says what the node waits for | A stopping node, or one that lagged on a full disk, said only `not ready` |

## Method

The *recorder* is a program outside this repository. It imports only the Go SDK and the generated API, and shares no code with `fairlog check`.

| Part | Content |
|---|---|
| Cluster | 4 nodes in 3 zones, 9 groups, TLS, tenants' tokens, and an archive in a directory. A node has 3 shards at first, and 1 to 7 after each restart. Peers connect through proxies |
| Clients | 12 tenants. Each call goes through the SDK, unary gRPC or HTTP, at a random node. Also `Writer`s, bulk appends, trims, tails of all three kinds and two rival `Consume` workers |
| Faults, each at least once | Kill of one or all, also with stalled disks; SIGTERM; pause; partition; cut link; a replaced leader that resumes with queries in its sockets; slow and full disk; empty disk with a kill during the refill; old disk; reboot; kills while groups move between shards; bucket errors; fragmented, stalled, throttled and reset links; drain with a kill; key rotation with a node down; revocation. Moves, cancelled moves and leader transfers run throughout |
| End | Every unknown outcome is resolved. Each voter is made the leader and read. The archive is restored into a new cluster with another key, which is read too |
| Check | One tail and the final read give the reference log. Each stored append needs an attempt that may have stored it there. Each response must fit a state of the log between its call's start and end |

Two defects were planted:

| Defect | Result |
|---|---|
| A put of a consumer ignores the puts in flight | 202 violations |
| A leader answers reads without confirming its leadership | **Missed at first:** under plain pauses and partitions, no client had a read at the old leader in time. With the fault of the replaced leader, 41 violations |

## Runs

All ran on 12 cores that other work kept saturated, so they say nothing about latency. They cover the commits from 858226d1 to the fix of the imports.

| Run | Recorded operations | Result |
|---|---|---|
| All faults, three seeds. The first lacked the old disk and the replaced leader | 308,000 to 421,000 each | Passed |
| All faults without TLS, at 256 MiB, with zones 24 ms apart and 6 importers | 275,000 | Passed |
| The first seed's faults under the race detector | Not checked: the run exceeded its 450 s in the restore | No race |
| Only SIGTERM, pauses, partitions, moves and transfers | 199,000 | Passed. The usage history was exact for all tenants |
| The five runs for link windows, moves, compaction and usage under [Mechanisms](#mechanisms) | 82,000 to 574,000 each | Passed |
| `fairlog check`, 6 nodes with 4 shards, TLS, an archive and all faults, 4 minutes, seed 4101 | | Passed |
| The same with 3 shards, and only `lose-quorum`, `rollback`, moves, transfers and recreated tenants, 3 minutes, seed 4102 | | Passed |

## Promises

*Limits* is a script that sends 165 requests and commands at and beyond the documented limits to `fairlog dev`.

| Promise | Checked by | Result |
|---|---|---|
| An acknowledged append survives crashes, and one empty or old disk | Recorder, `fairlog check` | Held |
| Damaged data is never served; a recovered group serves only reads until it has a second voter | `fairlog check` | Held |
| One order, gap-free offsets, whole appends, commit times that never decrease | Recorder, `fairlog check` | Held |
| `expected_offset`, and the `end_offset` of a mismatch | Recorder | Held |
| Issue order, `after_key`, and a `Writer`'s order | Recorder | Held |
| A key is stored once; a retry gets the original, also after a trim; other records conflict | Recorder | Held |
| `Read`, `ReadStream` and `LookupKey` are linearizable through any node; pages end on append boundaries | Recorder | Held |
| A tail has no gap or repeat; the SDK's outlasts every fault | Recorder, with one SDK call for the whole run | Held |
| A trim drops whole appends, no more than requested, and for good | Recorder | Held |
| A refused attempt is never stored; HTTP has 504 exactly for an unknown outcome | Recorder | Held |
| `ResolveKey` is final, and only the newest fence token stores the key | Recorder | Held |
| Credit and queue bytes are zero at rest; no node exits or quarantines itself without damage; service resumes | Recorder, within 90 s of each fault | Held |
| Stream versions count from 1 without a gap through trims, moves, refills and restores | Recorder | Held |
| `expected_versions` are checked atomically, after the key; `current_versions` are those of one moment | Recorder | Held |
| A consumer is linearizable, with one put for each generation and the right lag | Recorder | Held |
| `Consume` handles each record at least once and in order, through takeovers and failed handlers | Recorder | Held |
| A deleted consumer's generations are not reused; parts follow SHA-256 | Limits | Held |
| Archived records are readable; a restore has the records, boundaries, headers, commit times, keys, streams and consumers | Recorder, after the lag had reached 0 | Held |
| A rotation interrupts no valid client; a retired key's tokens are refused, also by the node that was down | Recorder, over gRPC and HTTP at each node | Held |
| A revocation outlasts a restart; it and a retirement end open append streams and tails | Recorder | Held |
| Scopes; a tenant's token gets `PERMISSION_DENIED` for other names, and does not apply to a new tenant of its name | Limits, recorder | Held |
| The limits of records, bytes, keys, headers, streams, consumers, puts, timeouts and subjects; stream names in URLs; holds | Limits | Held |
| The commands of the quick start and of the pages on streams and consumers | Limits | Held |
| The runbook's rotation, drain and restore; a changed `--shards` | Recorder | Held |
| The usage history counts each stored append once, or marks the row | Recorder, by tenant and by minute | Held |
| Weights divide the spare capacity, across shards and leaders | `fairlog bench` | Held: 3.7 for 4:1, for floods and for imports, and 23 to 30 for 30:1 |
| Payments keep a p99 under 20 ms beside floods and imports | The same runs, at only 1,500 payments/s and without a slow replica | 10 to 17 ms. One run before the fix had **76** |

**Not checked:** the Python and TypeScript SDKs, the upgrade from c141ecf, S3, moving an archive, erasure, retention, the expiry of keys, resumable imports, the audit log,
the pools' limits, rescheduled pods, real power loss, and the figures of the performance page. Wrong clocks and recoveries were checked only by `fairlog check`.

## Mechanisms

Each was read first, and then given the fault that seemed likeliest to break it.

| Mechanism | Attempt | Result |
|---|---|---|
| Raw sockets | Reads of 1 byte to 16 KiB and resets within frames, with and without TLS, in the runs with all faults | No invalid checksum, no wrong record |
| Link windows | A refill with an append of 16 MB, over links of about 1 MB/s with deep queues | It ended |
| Moves off a slow node | 6 nodes, all tenants on one triple, one of whose nodes had fsyncs of 150 ms; a kill during the move | A tenant moved after 60 s, and the slow node was not eligible. With a forced leader transfer every 1.5 s, none moved in 90 s: nodes below 1 MB/s even out their leader counts with the metadata group too, which restarts the balancer's minute |
| Priority of compaction | Jittering fsyncs beside trimmed imports, with kills | 260 s did not reach the path. With a compaction age of 10 s instead of 5 minutes, 382 compactions were overdue and 77 stopped, and every record was right |
| Usage marks by term | A node leads each group for 150 ms, which its predecessor's coverage hides, and is killed | Every tenant lost counts, and was marked |
| Shards' windows | Floods and imports with weights of 4:1 and 30:1, in 1, 5 and 9 shards | The decay of imports above |
| Calibration | ext4 with 400 MB to 0 bytes free; 28 kills in about the first 0.5 s; SIGTERM during it; a leftover `calibration.tmp` | Each start succeeded, and no record was lost |
| Calibration | The process runs for 5, 20 or 50 ms of each 100 ms, as under a CPU quota | In 4 of 6 starts it [took the pauses for a limit](bugs/calibration-mistakes-pauses-for-a-limit.md) of the disk. That is open |
