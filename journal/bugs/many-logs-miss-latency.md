# Nodes with many active logs miss the latency target

`workloads/many-tenants.yaml` has 25,000 logs on each node, and fails on one host of 32 vCPUs: the nodes and the generator need 28 of them.
With 100,000 logs on a node the p99 was 95 ms, on six cores for three nodes. [Many tenants](../many-tenants.md#twelve-nodes) has the runs and the profile. No run has had separate machines.

Checkpoints no longer pause the loop. These events still take time in proportion to logs:

| Event | Logs |
|---|---|
| The start of a scan, of a report of loads or of a ranking, which lists IDs or pointers | One group's |
| The end of a leadership, a tenant's deletion, a snapshot's encoding and installation, the first checkpoint after it or after a start, a correction of ages | One group's |
| The archiver's scan | One group's |
| An erasure's search for the logs of deleted tenants, once a second until it starts | The node's |
| A snapshot of a list | The shard's, divided by 64 |
| A filter plan's and a merge's copy of one byte for each section; the expiry of a merged run's sections | The shard's |

`TestGarbageCollectionScansLittleForEachTenant` is the expected failure: a collection scans 427 bytes of metadata for each tenant of the cluster, on every node.

Not tried: metadata without pointers, which has two fifths of the objects that the collector visits, and trims of whole sections, which would need no read of the index.
