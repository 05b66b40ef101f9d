# A restored file copy replayed a snapshot without its data

**Found by** a model that tested replication.

**Symptom.** A running node was copied file by file while it installed a snapshot, so the copy had the earlier checkpoint and the later WAL. Restored, it lacked records and keys, answered `NOT_STORED`, and stored a retry again.

**Cause.** A snapshot's WAL record only names what the checkpoint before it holds, and the replay did not check that it had started from that checkpoint.

**Fix.** A WAL record precedes that checkpoint. A replay that meets it, and then a snapshot of the group, quarantines the directory. Comparing end offsets would miss a snapshot that brings only keys.

**Test.** `TestCopyWithASnapshotButWithoutItsRecordsIsQuarantined`.

**Cost and limit.** A new kind of WAL record. Earlier programs would take it for damage, so it is written only from format version 3, and a copy from before that is not covered.
No test shows that, because this program can no longer write such a WAL.
