# A recovery soon after a move lost the tenant's whole log

**Found by** a model that checked client histories: a tenant continued at offset 0.

**Cause.** A replica freed the source of a move without checking that its node had the target. If it lagged in the target group, all old records were then on two disks.
A snapshot whose sender dropped the source during the copy freed it too.

**Fix.** A dropped log leaves the replicated state, but its node retains the records and keys, and lists them in its checkpoint. It frees them once it has the target or is no member of that group,
the tenant is deleted or has a new epoch, or the disk is low on space. A recovery copies a retained source into the tenant's log.
From format version 3, a replica that has a part of a log that is dropped during a copy asks for a newer snapshot. Each of its logs can cause that once.

| Rejected | Why |
|---|---|
| The source's leader delays the drop until all members have the target | One dead node would keep every moved tenant's old records, trimmed ones too, on all healthy disks |
| The recovery adopts the retained log under its own ID | If the source group keeps its quorum, a lagging replica of it would later drop that ID from a node that has refilled it for the target group |

**What remains.** A node that is in the target group alone has only what it has received of the target. The source's nodes free their copies when the move ends. To keep them, they would have to track the other group, and a recovery would have to find them.
`TestRecoveryKeepsTheRecordsOfAMoveFromOtherNodes` is expected to fail.

**Cost.** A lagging node keeps both logs. Its recovery takes one local copy of the tenant, [in steps](bug-recovery-frees-source-on-full-disk.md) if space is short. A damaged append in a retained log cannot be repaired, and ends that copy.

**Tests.** `TestRecoveryKeepsTheRecordsThatTheSurvivorHadBeforeAMove`, `TestRecoveryKeepsTheSourceOfAMoveThatASnapshotHasDropped`, `TestRetainedSourceOfAMoveIsFreed`.
