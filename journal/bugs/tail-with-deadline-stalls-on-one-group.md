# A forwarded Tail with a deadline stalled on one group

**Found by** a model that reviewed forwarding. While one tenant had no leader, the stream delivered nothing of the others. Release 77f9a9b delayed them by 5 s at a time.

**Cause.** A forwarded read is [repeated until its deadline](forwarded-timeout-ignored.md), which was the stream's, and it occupied the stream's worker.

**First fix.** A Tail's read makes one attempt, and its retries run on other workers. The first attempt for each tenant still occupied a worker for 5 s, and retries shared one queue:
a model that reviewed it saw a tenant wait 33 s behind eight others after its own outage.

**Second fix.** A read that may be forwarded goes through a queue of its group, with its own workers and one for the retries. Each worker reserves one of the node's `calls`, which bounds its page.
On six nodes, a new stream's first record of the healthy tenant took under 0.1 s instead of 5 s.

**Rejected.** A goroutine for each forwarded read: the tenants of one group without a leader would take all 32 `forwarded_reads`.

**Tests.** `TestForwardedTailServesOtherTenantsBesideOneWithoutALeader`, `TestFirstAttemptOfAForwardedTailDelaysNoOtherTenant`, `TestRetriesOfOneGroupDelayNoOtherGroup`.

**Cost.** A forwarded Tail of several tenants holds up to 16 more calls and concurrent reads.

**Third fix.** A position [waits for a leader without a worker](tail-retries-exhaust-forwarded-reads.md).

**Fourth fix.** Reads that had been sent to the silent leaders of eight groups could occupy all 16 workers until the silence was detected, and no worker started while half of the node's `calls` were in use.
Each leading node now has its own queues and workers, of which four start even then. On three nodes with 36 groups, an HTTP tail of 144 tenants with heartbeats every 100 ms had these longest delays of a healthy tenant's record when a node was paused:

| Streams | Before, s | After, s |
|---|---|---|
| 1 | 0.137 | 0.011, 0.010 |
| 3 | 0.202 | 0.024, 0.024 |

With heartbeats every 200 or 800 ms, the earlier code had no such delay in three runs.
`TestGroupsOfASilentNodeDelayNoOtherNodesGroup` and `TestGroupGetsAWorkerWhileHalfOfTheCallsAreInUse` show it.

**Cost.** A forwarded Tail holds up to 16 calls for each leading node. While half of `calls` are in use, it reads from each with four workers, instead of from all with up to eight.

**Limit.** A tenant's first read through a node, whose leader is not cached yet, shares the workers of all such reads. Six groups that lose their quorum together can delay another group of the same leading node until that node has stepped down in them.
