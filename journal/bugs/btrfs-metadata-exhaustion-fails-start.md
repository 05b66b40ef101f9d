# A node does not start on a btrfs without metadata space (open)

**Found by** a model that reviewed the start of a full node.

**Symptom.** Another program filled the data space and then the metadata space. Each start removed the reserves and still failed to create `boots.tmp`, in 5 of 5 runs, until that program's files were deleted. Nothing was lost.
Ext4, and btrfs with mixed block groups or with only its data space full, started every time.

**Cause.** The reserves are data extents, and btrfs keeps metadata in other block groups. A node must record its boot before it answers anything.

**Attempt.** The finder gave `restart-reserve` extended attributes, which take metadata space. With 3,000 of 3,000 bytes the node started in 2 of 2 runs, and with 1,024 it did not.
That depends on one filesystem's internal thresholds, so it was not adopted.

**Expected to fail.** `TestStoreOpensWithoutSpaceForMetadata`.
