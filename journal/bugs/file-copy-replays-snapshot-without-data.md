# A restored file copy replayed a snapshot without its data

**Found by** a model that tested replication.

**Symptom.** A running node was copied file by file while it installed a snapshot, so the copy had the earlier checkpoint and the later WAL. Restored, it lacked records and keys, answered `NOT_STORED`, and stored a retry again.

**Cause.** A snapshot's WAL record only names what the checkpoint before it holds, and the replay did not check that it had started from that checkpoint.

**Fix.** A WAL record precedes that checkpoint. A replay that meets it, and then a snapshot of the group, quarantines the directory. Comparing end offsets would miss a snapshot that brings only keys.

**Test.** `TestCopyWithASnapshotButWithoutItsRecordsIsQuarantined`.

**Cost.** A new kind of WAL record. Earlier programs would take it for damage, so it is written only from format version 3.

## Copies from before format version 3

Their WAL lacks that record, so the replay cannot tell such a copy from a crash between a snapshot and the next checkpoint. The rollback detection can: only the copy has lost writes.
A replica that replays a snapshot below format version 3 is flagged, also in later checkpoints. If its disk counts as old when it starts, the directory is quarantined. It starts only once its peers have answered, so they can refill it.

**Rejected.** Quarantining without evidence of a rollback: the test's crashed node then loses an intact directory, and two such nodes a group's majority.
Quarantining every old disk from before format version 3 would refill those that a catch-up repairs. Comparing end offsets misses a snapshot that brings only keys, and was not built.

**Cost.** A consistent old copy that was taken between a snapshot and the next checkpoint is refilled too.

**Limit.** The copy must be detected as old, like [any restored disk](false-confirmation.md), and this release must be the first to start on it. An earlier one leaves a checkpoint that hides the snapshot.

**Test.** `TestSnapshotFromBeforeFormatVersion3QuarantinesOnlyAnOldDisk`. It uses a consistent copy, because this program always writes the record. No directory of an earlier release was tried.

**Still open.** A model that read the fix found that only the restart rule checks the flag. `node recover` does not, so it accepts such a copy as the survivor. That was not reproduced, and has no test.
