# An upload arrived in the bucket after `erase_time`

**Found by** a model that reviewed the erasure.

**Symptom.** In the simulator, a tenant had an `erase_time` and an object in the bucket, if its uploader was paused just after it had learned of the deletion,
had an upload that it could not cancel, or was isolated and then removed.

**Cause.** The last erasure of the bucket began four intervals after every node knew the deletion. That assumed that each node cancels its uploads in that time.

**Fix.** The assumption is now a report. The metadata leader asks each node, with `PING`, for the metadata version at which its oldest running bucket job began. The bucket's last erasure begins four intervals after every node has passed the deletion.
A node's confirmation of its disk implies that report. It is all that a node of c141ecf gives, which does not wait for its jobs.
That also covers the copies of packs and the repairs of segments, which were never canceled. A pack is not copied while a tenant that it would keep awaits its mark.
A node cancels a slow upload whose leadership has ended, so an isolated node has none left two intervals after its isolation, whether or not it is removed.

| Option | Why not |
|---|---|
| A deadline for each upload | [A slow link then stores nothing](slow-bucket-times-out-every-upload.md), and a pause between the check and the request defeats it |
| Wait for each node's confirmation of its disk | Built first. The bucket's erasure then inherits the disks' pauses of up to 12 hours, and six simulator tests failed on that delay |
| Conditional writes against a tombstone | The cluster does not know the name of an unfinished upload |

**Cost.** A few calls to each node for each deletion. The first erasure of the bucket does not wait for the nodes.
A leader change on a slow link can restart the other uploads of the former leader once.

**Review by another model.** Two more uploads arrived after `erase_time` in the simulator.

| Case | Fix |
|---|---|
| A node answered before its group had dropped the log, restarted on older metadata, became the leader and uploaded (`TestErasureWaitsForAnUploaderThatRestartsOnOlderMetadata`) | An answer counts only for the logs that were dropped before the call |
| A former metadata leader's slow copy to a new URL, without any pause (`TestErasureWaitsForTheCopyOfAFormerMetadataLeader`) | The copy was not among the node's jobs. It now has version 0, because the earlier bucket can have any deleted tenant |
| The same, if that node had confirmed its disk before its copy began (`TestErasureWaitsForTheCopyOfAFormerMetadataLeaderThatHasErasedItsDisk`) | Once the archive has moved, a confirmation replaces no answer. The bucket's erasure then also waits for a node that went down directly after its confirmation |

An upgraded metadata leader finished an erasure beside two nodes of c141ecf (`TestErasureEndsDuringAnUpgrade`).
In two runs on SeaweedFS with one node killed, `tenant deletions` showed `waiting for nodes [3]; waiting for the archive`, and the erasure ended after the restart. That test took 62 s and was not kept. No late upload was tried there.

**Inherent.** S3 cannot revoke one request. A node that is paused during an upload, removed and then resumed can complete it, and so can a server that holds an abandoned request for over four intervals.
The marker `deleted/TENANT_ID` is permanent, so the hourly sweep deletes such an object.

**Tests.** `TestErasureWaitsForAnUploaderThatIsPausedAfterLearningOfTheDeletion`, `TestErasureWaitsForAnUploadThatCannotBeCanceled`, `TestUploadOfAnIsolatedAndRemovedNodeDoesNotArriveAfterTheErasure`, `TestPackIsNotCopiedWithATenantWhoseErasureIsPending`. None ran against an S3 server.

**Expected to fail.** `TestUploadOfAPausedAndRemovedNodeDoesNotArriveAfterTheErasure`, which asserts the bound of the sweep.
