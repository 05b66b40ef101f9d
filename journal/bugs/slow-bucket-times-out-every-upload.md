# On a slow link, concurrent uploads all timed out

**Found by** twelve tenants with 16 MB each, behind a mock S3 server that takes 4 MB/s.

**Symptom.** After 150 s, 600 MB had been sent and the bucket had no segment.

**Cause.** Each request had a fixed deadline of 10 s plus 1 s per MB, whatever its progress.

**Fix.** That time now restarts with each 16 KiB of a request's or a response's body, for every kind of request. A silent bucket fails as before, and so does one that
trickles below about 1.6 KB/s. The part per MB stays, because the server's buffers hide the end of an upload. `TCP_NOTSENT_LOWAT` keeps the node's own send buffer from hiding more;
its gain was not measured alone. The same run, which needs 48 s on that link, passed in 51 s (one run).

**A consequence.** An erasure waits four intervals for the uploads in progress, which relied on their deadline. So a node now cancels its running uploads if one has taken two intervals and has a deleted tenant.
The alternative was to sweep the bucket only after every node has confirmed. That would also cover a node that is paused or cut off from the metadata, but would tie the bucket's erasure to nodes that are down, and to the disks' pauses of up to 12 hours.
So the upload of such a node could still arrive after the erasure.

**Review by another model.** It did, for a segment and for a pack, in the simulator (`TestUploadOfAnIsolatedNodeDoesNotArriveAfterTheErasure`). The erasure now runs at once as before, but is confirmed only if every registered node
had announced the deletion's metadata version, or confirmed its disk, before the four intervals began. Otherwise it is repeated then. `erase_time` waited for such a node's disk anyway.
That left a removed node, a node that is paused again within those intervals, and a request that the server completes long after its cancellation. See [the later fix](upload-arrives-after-erase-time.md). Not tried: a slow link to a real server.

**Tests.** `TestS3TimeoutFollowsProgress`, `TestCancelPutsEndsOnlyTheRunningS3Puts`, `TestSlowUploadDoesNotArriveAfterTheErasure`.
