# Consumers

[docs/consumers.md](../docs/consumers.md) has the behavior.

## Problem

A projector kept its own table of positions, needed 3,000 calls to show its lag, could not learn of new tenants, and had nothing that stops a replaced worker.

## Storage

A log's consumers are one immutable sorted slice in its [descriptor](log-descriptor.md), so checkpoints, snapshots, moves, the archive and erasure needed no code. A change copies it: at most 100 entries of 48 bytes.
The command takes a commit time, so `Progress.Covers` sees it unchanged. The set keeps that time too, and a restore and a recovery take the later set. The log's own last time would not do: the copy with the later append can have the earlier consumers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | The descriptor | The metadata group: each put would clear every node's route cache. Records in the log: they would move offsets, and retention would delete them |
| Charging | A change is an operation in its tenant's admission queue | A rate of its own, as fences have: it ignores the share |
| The check | Against the proposed consumers, at admission. A refusal waits for those proposals | A lock for each name, as keys have: more state, for the same answers |
| A lost answer | The consumer keeps a hash of its last put's key | "The same position at the next generation is mine": two workers that take over at one position would both succeed |
| Delete and create again | One highest deleted generation for each tenant | Tombstones, which grow without a limit. One counter for all puts, with which a put would rarely add 1 |
| Generations that a recovery has lost | The first put of a new epoch jumps to the commit time in microseconds | Changing every generation at the recovery: it would stop workers that have lost nothing. The epoch in the high bits: epochs are as large as tenant IDs |
| A trimmed position | Stored | A refusal: retention can pass a position between the read and the commit, and the next read reports it anyway |
| Scope | The new `consume` | `read`: every existing read token could make a projector skip payments. Admin and node tokens omit the name, which c141ecf would refuse |
| Format version 3 | A log with consumers is always encoded as a descriptor | `RequireMetadata` alone: the target of a move can have metadata from before the raise, and would end its import without them |

A recovery can undo a takeover, like any write. The earlier worker's generation is then valid again, and the later worker is the fenced one.

## Tails

A node selects tenants for a plain call. The SDKs keep one stream at each leader, so they poll `GetConsumerLag` for new tenants instead, and the prefix, the parts and the consumer's position have one implementation.
One forwarded stream would have made the SDKs simpler, at the cost of a hop for each record. It was not built.

A heartbeat ends the position's subscription, and the next read sends it. So it is linearizable, and the delivery path has no timer. Over HTTP each append ends the subscription, because only gRPC has an encoder of deliveries.

**Wrong guess:** the poll first asked for tenant IDs above the last counter. A restored tenant keeps its ID, so a running worker never found it. The marker is now compared with the log's ID, and each 120th poll lists all tenants.

## Speed

[The figures](../docs/performance.md#consumers) are from one run each. The worst gap was `Consume` of 3,000 tenants, which makes 6,000 puts. At that cost, a Python worker could not commit 3,000 busy tenants each second.

| ms | Go | Python | TypeScript |
|---|---|---|---|
| Its tail alone, in these runs | 127 to 164 | 537 to 1,019 | 177 to 229 |
| One call for each put | 583 | 3,517 | 1,781 |
| `PutConsumers`, with a delay of 5 ms. A put that fails there is repeated alone | 156 | 1,441 | 1,161 |
| It ignores `fairlog-no-forward`, which two SDKs always send, so that two thirds of their puts were repeated | 190 | 1,286 | 296 |

The delay costs a worker of one tenant 5 ms at its start and at its end. What remains in Python is the start of its tail: a task and a message for each tenant.

Payments without consumers ran in a closed loop of 2,700 tenants on 6 cores and tmpfs, alternately, in runs of 14 s. The nodes needed 16.7, 16.1 and 17.1 µs for each before 96440f15, and 15.0, 15.3 and 16.8 with it.
The append path has gained one pointer in an operation and no work, so the difference is noise.

## Planted defects

Each row changes one line. The simulator ran 30 seeds with consumers, or 30 random recoveries (r). `fairlog check` ran for 15 s.

| Defect | Failed seeds | Violations in `fairlog check` | Other test that fails |
|---|---|---|---|
| A put checks the applied consumers, not the proposed ones | 7 | 418 | |
| A read has no barrier | 1 | 0, and with the later fault `read-at-replaced-leader` 1 and 3 in 12 s | `TestReadOfConsumersWaitsForItsBarrier` |
| A new consumer ignores deleted generations | 12 | 675 | |
| A move resets the consumers | 3 | 168 | |
| The descriptor omits them | 26 | 2 | |
| A mismatch does not wait for its barrier | 6 | Not run | |
| A change does not raise the log's last time | 0 | Not run | `TestRecoveryKeepsAnArchivedPutAndSkipsTheLostGenerations` |
| A recovery ignores the archive's consumers | 1 (r) | Not run | The same |
| No jump of the generation in a new epoch | 0 (r) | Not run | The same |
| `Consume` commits a batch whose handler has failed | Not run | 5 | |

Both named tests were written after their defects had passed. The workload also expected only the lost generation after a recovery, so no put succeeded there; it now draws from every state that can have survived.
Without a defect, seeds 8,400,001 to 8,402,000 pass, of which three in seven have consumers, and so do 500 random recoveries with consumers.

## Not done

- Consumers do not hold back retention, and no node assigns parts.
- The usage history does not count puts, and no metric shows a lag.
- A group's descriptors grow by up to 16 KB for each tenant at the limits. [The review](consumers-review.md) has measurements.
