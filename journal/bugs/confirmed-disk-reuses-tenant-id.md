# A lost tenant's token covered the next tenant

**Found by** a model that tested replication.

**Symptom.** After `confirm-disk --accept-data-loss`, the next new tenant got the ID of one whose creation was lost, and that tenant's token read and wrote its log.

**Cause, fix and cost** are those of the [kept log epoch](confirmed-disk-keeps-log-epoch.md): the command now runs a recovery, which skips at least 2^24 IDs.

**Test.** `TestAcceptedDataLossStartsNewEpochsAndTenantIDs`.
