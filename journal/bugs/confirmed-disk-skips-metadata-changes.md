# Metadata changes kept failing after a confirmed old disk

**Found by** a model that tested replication.

**Symptom.** On six nodes, after `confirm-disk --accept-data-loss`, one metadata change failed for each entry that the metadata group had lost.

**Cause.** The members fetched the lost history's metadata from other nodes, and then skipped every command up to its version.

**Fix and cost** are those of the [kept log epoch](confirmed-disk-keeps-log-epoch.md): the recovery continues from the newest metadata of any running node, at a version beyond it.

**Test.** `TestAcceptedDataLossStartsNewEpochsAndTenantIDs` shows that the command recovers the metadata group. The case with six nodes was rerun only as a script.
