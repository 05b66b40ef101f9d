# A recovery soon after a move lost the tenant's whole log

**Found by** a model that checked client histories: a tenant continued at offset 0.

**Cause.** A replica freed the source of a move without checking that its node had the target. If it lagged in the target group, all old records were then on two disks.
A snapshot whose sender dropped the source during the copy freed it too.

**Fix.** A dropped log leaves the replicated state, but its node retains the records and keys, and lists them in its checkpoint. It frees them once it has the target or is no member of that group,
the tenant is deleted or has a new epoch, or the disk is [full](#sources-that-are-low-on-space). A recovery copies a retained source into the tenant's log.
From format version 3, a replica that has a part of a log that is dropped during a copy asks for a newer snapshot. Each of its logs can cause that once.

| Rejected | Why |
|---|---|
| The source's leader delays the drop until all members have the target | One dead node would keep every moved tenant's old records, trimmed ones too, on all healthy disks |
| The recovery adopts the retained log under its own ID | If the source group keeps its quorum, a lagging replica of it would later drop that ID from a node that has refilled it for the target group |

**Cost.** A lagging node keeps both logs. Its recovery takes one local copy of the tenant, [in steps](recovery-frees-source-on-full-disk.md) if space is short. A damaged append in a retained log cannot be repaired, and ends that copy.

**Tests.** `TestRecoveryKeepsTheRecordsThatTheSurvivorHadBeforeAMove`, `TestRecoveryKeepsTheSourceOfAMoveThatASnapshotHasDropped`, `TestRetainedSourceOfAMoveIsFreed`.

## A survivor outside the source group

**Symptom.** That fix left out a node that is in the target group alone. The source's nodes freed their copies when the move ended.
On six processes, with one member of the target killed before the move and the other two disks erased after it, 0 of 100 records were kept, and a key was stored twice. Now all 100 are kept.

**Fix.** From format version 3, a node outside the target group retains the source too. Once a second it asks that group's replicas which of the logs they have durably activated.
It frees the source once all have, and until then repeats the target's trims, which answers most of the first objection above.
A recovery whose log of a moved tenant is missing or unfinished asks every registered node for its sources, and copies the longest. A node frees a source in which the copy finds damage, so the next attempt continues at another node.

| Tried or rejected | Why |
|---|---|
| The last round waits for every member of the target (on paper) | Every group has a replica in each zone, so no tenant could leave a full or busy node during the outage of a zone |
| Retaining the source without a limit (the first build) | The old copy of a move must be erased within 24 hours. The limit is 6 hours of the cluster's time, which the checkpoint carries across restarts |
| Asking the other nodes only before the copy (the first build) | After a crash at 11 of 16 points of the recovery, the records were kept, but the epoch began at offset 0. A resumed recovery then asked again, and now [has the offsets in its checkpoint](restarted-recovery-discards-archived-positions.md) |

**Cost.** A source is freed up to a second later, and up to 6 hours later beside a dead member of the target. A recovery that asks takes a second longer if a node is down.
If it finds no source, it [waits for every node](partition-ends-source-copy.md).

**Tests.** `TestRecoveryKeepsTheRecordsOfAMoveFromOtherNodes` and the others in `recovery_remote_source_test.go`.
`TestRecoveryReportsATenantWhoseWholeMoveTheSurvivorMissed` expected the loss from offset 0, and now expects it from the source's end. `TestRecoveryReportsAMissedMoveWhoseSourcesAreFreed` has the former expectation.

## A source in which a recovery began an epoch

**Symptom.** No node outside the target group retained or offered such a log, because one that has been down can have discarded records under the same ID. 0 of 5 records were kept.

**Fix.** Each copy carries the metadata version that its replica had required, and the epoch records the version that started its recovery, which no replica of the lost group can have required.
A copy counts if its version is not lower. An epoch from format version 2, or from a verification of the logs, gets a version at the end of the next move, so its copies count once their drop is applied.

**Cost.** A field in the epoch, in the recovery's record, and for each retained log in the checkpoint and the list of sources.

**Tests.** `TestRecoveryUsesASourceInWhichAnEarlierRecoveryBeganAnEpoch`, `TestCopyFromBeforeAnEpochIsNoEarlierLog`.

**Not reproduced.** The survivor's own copy is used without this check, which would refuse a valid one in an epoch of the second kind. By reading, it can be outdated if the survivor was down from a move that a recovery of the metadata lost until the end of the next move.

## Sources that are low on space

**Symptom.** Every node freed the source as soon as it was low on space, which is the usual reason for a move. The log was then on the target's two current disks alone.

**Fix.** A node that is low on space frees a source only if the target's replica in its own zone has the log. So each zone keeps a copy. The other two nodes free theirs, and a group refuses writes
by the space of a majority, so the move still ends the source group's `DISK_FULL`. A node that catches up keeps its own source until its disk is full too.

**Cost.** One node stays low on space while that replica lags. If a second node of its groups then fails, they refuse bulk appends and the largest tenants.

**What remains is inherent,** and the loss is reported. `TestRecoveryKeepsAMissedMoveWhoseSourcesWereFull` is expected to fail.

| The zone's copy is freed | Why it cannot stay |
|---|---|
| Its disk is full | A full node takes no entry. With the source, every later append of all its groups would be on two disks instead, and the failure of one more node would stop them |
| After 6 hours | The old copy of a move is erased within 24 hours, and an erasure can wait for 12 |

Only a move that waits for every replica of its target would avoid both. No tenant could then leave a full node during the outage of a zone, and a replica can also fail just after the seal.

**Tests.** `TestRecoveryKeepsAMissedMoveWhoseSourcesWereLowOnSpace`, `TestRetainedSourceOfAMoveIsFreed`, `TestRecoveryKeepsOrReportsTheLogThatASnapshotLacks`.
