# A restored file copy split the metadata

**Found by** a model that tested replication.

**Symptom.** As in [the copy without its records](file-copy-replays-snapshot-without-data.md), but with a snapshot of the metadata group. The node applied later commands to older metadata, gave tenants other IDs, and trimmed the wrong log.

**Cause and fix** are the same. The replay also compares the snapshot's metadata version with the checkpoint's, which covers copies of earlier format versions.

**Test.** `TestCopyWithASnapshotButWithoutItsMetadataIsQuarantined`. **Cost.** None.
