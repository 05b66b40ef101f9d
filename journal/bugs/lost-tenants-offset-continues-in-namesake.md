# The offset of a lost tenant continued in a new tenant of its name

**Found by** a model that tested the clients on real processes.

**Symptom.** `node recover` lost a tenant's creation, and the operator created it again. A read at an old offset, without an epoch or with epoch 1, returned the new log's record, and a trim deleted new records.
A restore did the same for a tenant that was newer than the last catalog.

**Cause.** Only a recorded deletion made a name count as reused.

**Fix.** A recovery of the metadata group and a restore from another cluster set `may_have_lost_tenants`. Every tenant that is created afterwards is treated as one that reuses a name: it has its own first epoch, and refuses an offset without one. A restored tenant keeps its own offsets.

| Rejected | Why |
|---|---|
| One deleted name that covers all hashes, as after cd4b575 | A later restore would refuse the valid offsets of its own tenants |
| Its own first epoch for every tenant | It does nothing for an offset without an epoch. It would separate [a restored tenant from a deleted namesake](restore-accepts-deleted-namesakes-epoch.md), and a request could still use 1 in a name that is new. But responses would change for every tenant, and a history checker that a model wrote for 77f9a9b expects 1 in them |

**Cost.** From then on, readers and conditional writers of new tenants need positions, as those of the surviving tenants already do.

**Tests.** `TestNewNameCountsAsReusedOnlyAfterARecoveryOfTheMetadataGroup`, `TestTenantThatIsCreatedAfterARestoreRefusesTheOffsetsOfALostNamesake`.
