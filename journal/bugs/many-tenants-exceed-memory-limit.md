# Memory for active tenants is outside the memory limit (partly fixed)

**Found by** a model that tested storage.

**Symptom.** With 45,000 active tenants and `--memory-limit 256MiB`, nodes reach 450 MiB.

**Cause.** No part of the memory plan covers state for each tenant. A heap profile of 320 MB had: usage counts 73 MB, the gate's accounts 36, usage history 32,
key probes 26, admission 22, offset index sections 16, its logs 14 and snapshots 6, key sections 13, leader state 13, metadata 15.

**Fix.** Each node announces how many tenants its limit allows: one for each 8 KiB above 128 MiB. The metadata leader refuses a creation that could exceed that
on a node, and counts the commands in flight. `Apply` is unchanged. The same case now stops at 16,000 tenants and peaks at 217 MiB.
It checks a move in the same way, for the nodes that the move adds, and drops from a batch of automatic moves those that do not fit.
Shrinking the usage histograms was rejected: without them the heap is still about 215 MB, and any saving only moves the threshold.

The state was later [halved, and borrows from the key index](../many-tenants.md#memory). Beside full pools, that covers about 70,000 tenants on a node of 2 GiB, and all 100,000 from 4 GiB.

**Beside full pools,** 45,000 tenants still got nodes of 512 MiB killed. A tenant takes up to 8.5 KB on a node that leads and archives it, and all else needs more than 128 MiB.
The pools now [shrink to what the process has left](../memory-pressure.md), the limit starts at 192 MiB, and each further shard lowers it.

**Restores and drains** bypassed the check. The leader now checks a restored tenant like a created one, and a drain against the placement that it would produce. An unfinished restore can still be continued.
A removal and a new node's first start are not checked, because a dead node's replicas must be rebuilt.

**Open.** Those two, a lower limit or an earlier release can put a node above its number. So can a command that is proposed while a drain is uncommitted. The balancer does not know the limit, so it can plan a move that is refused. A node that the leader has not heard since its own start is not checked.
The caches do not shrink with the pools, and the offset index's 72 bytes for each log in each table have no bound. No run at the tenant limit lasted over two minutes, or had a full cache of streams.

**Tests.** `TestConcurrentCreationsStayWithinEachNodesTenantLimit`, `TestMoveStaysWithinTheTargetsTenantLimit`, `TestAutomaticMovesStartAsFarAsTheTargetsTenantLimitAllows`.
`TestShardsLowerTheTenantLimit` and `TestPoolsShrinkWithoutHeadroomAndRecover` cover the second fix. `TestDrainStaysWithinTheTargetsTenantLimit` and `TestRestoreStaysWithinEachNodesTenantLimit` cover the third.
`TestTenantLimitDoesNotPreventADeadNodesRemoval` requires the removal, and its check of the limit is expected to fail.

**Cost.** Below 974 MiB, three nodes no longer hold 100,000 tenants, even idle ones. Beside a node at its limit, a creation must name a group on other nodes, no tenant moves to it, and none is restored.
