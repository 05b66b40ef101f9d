# Review of consumers

A model that wrote none of [consumers](consumers.md) read the code behind each sentence of [their page](../docs/consumers.md), and tried it on real processes. Nobody else has checked its fixes.

## Defects

Each test failed without its fix.

| Defect | Fix | Test |
|---|---|---|
| In all three SDKs, a tenant without the consumer followed any trim until its first batch. So records that were appended after the takeover and then trimmed were skipped without an error | It follows a trim only up to the end that the log had when it was found | `TestNewConsumerSkipsOnlyTrimmedRecordsThatPrecedeIt`, and one in each other SDK |
| A tenant whose deletion a recovery had lost never rejoined a running tail, unless a full search had fallen in between | `TENANT_NOT_FOUND` makes the search forget it. A marker from before a recovery selects all tenants | `TestTailsFollowATenantWhoseDeletionARecoveryHasLost`, and the same |
| In Go, the late answer to the takeover of a deleted tenant ended its namesake for good, without an error | That answer is discarded | `TestLateTakeoverOfADeletedTenantDoesNotEndItsSuccessor` |
| Python and TypeScript dropped the error of a commit that failed during the last batch | They keep it until the caller has it | In their `consumers` tests |
| With 6,000 tenants of 100 consumers in one group, a pack's manifest exceeded 64 MiB. The upload succeeded, and a restore failed for every tenant | A pack takes 4 MiB of descriptors | `TestLargeDescriptorsAreDividedAmongPacks` |
| The refill of that group, whose state has 89 MB, never ended. A part exceeded a frame, or the send queue dropped one | A part has at most 16 MiB, and waits while the queue is half full | `TestPartFitsAFrameInALargerLinkWindow`, `TestPageWaitsForTheBacklogOfItsConnection` |

**Wrong guess:** a link window below the send queue's size did not end the drops. Its pings use the Live connection, and so overtake the parts.

`fairlog check` missed a read without its barrier, because no read reached a replaced leader in time. The fault `read-at-replaced-leader` puts reads into the socket of a paused one.

## What held

- Two runs of 50 s had two parts each of the CLI, Python, TypeScript and an HTTP tail, with a stream prefix. About 300 tenants were created and 550 moves started, while nodes were killed, paused, isolated and wiped, and workers were restarted.
  Each reader got all 47,248 acknowledged records, no tenant was in two parts, and no position or generation decreased.
- With 3,000 tenants of 100 consumers of 128 bytes in one group, a refill, a restart, a restore and a recovery each took under 6 s. A node's peak memory was 0.9 GB. With 6,000 a refill now takes 4 s, at 1.1 GB.
- 600 HTTP tails that never read raised the nodes' memory by 30 to 250 MB, and did not delay another tenant's tail. A node then took 9.6 s to stop.

## Payments beside a flood of puts

Twenty tenants send 2,000 payments/s. Three nodes and the client share 6 cores of a busy machine, on tmpfs. The flooding tenant has 100 consumers of 128 bytes. Each figure is one run of 4 or 6 s.

| Flood | Operations/s | Payments' p99 in ms |
|---|---|---|
| None | | 6, 7, 8 |
| 2,000 concurrent appends of 1 byte | 148,000 to 162,000 | 19, 22 |
| 100 concurrent `PutConsumer` | 12,000 to 13,000 | 11, 13, 18 |
| 30 concurrent `PutConsumers` of 1,000 | 48,000 to 60,000 | 41, 43, 56, 58 |
| 100 concurrent `ListConsumers`; `GetConsumerLag` | 2,400; 15,000 | 9; 11 |

All batches of a call reached the leader at once, after one charge. With a tenant's own token they now run one at a time, and each waits for its processor time (`TestPutsWithATenantsTokenRunOneBatchAtATime`).
These runs have the flood of `PutConsumers` in its own process, except the second row.

| Variant | Payments' p99 in ms |
|---|---|
| Before | 29, 36, 37, 40, 44, 51 |
| Only a charge for each batch | 29, 33, 34, 52, against 27, 36, 36, 38 |
| Before, if the tenant has one consumer, so that a put copies little | 22, 24, 29, 34 |
| One batch at a time, which is kept | 16, 17, 17, 27 |
| The same at three times the charge, rejected because no measured cost supports it | 9, 11, 12, 13 |

A token for all tenants is not limited in this way. Nothing was measured on a quiet machine.
