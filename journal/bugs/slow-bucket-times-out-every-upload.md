# On a slow link, concurrent uploads all timed out

**Found by** twelve tenants with 16 MB each, behind a mock S3 server that takes 4 MB/s.

**Symptom.** After 150 s, 600 MB had been sent and the bucket had no segment.

**Cause.** Each request had a fixed deadline of 10 s plus 1 s per MB, whatever its progress.

**Fix.** That time now restarts with each 16 KiB of a request's or a response's body, for every kind of request. A silent bucket fails as before, and so does one that
trickles below about 1.6 KB/s. The part per MB stays, because the server's buffers hide the end of an upload. `TCP_NOTSENT_LOWAT` keeps the node's own send buffer from hiding more;
its gain was not measured alone. The same run, which needs 48 s on that link, passed in 51 s (one run).

**A consequence.** An erasure waits four intervals for the uploads in progress, which relied on their deadline. So a node now cancels its running uploads if one has taken two intervals and has a deleted tenant.
The alternative was to sweep the bucket only after every node has confirmed. That would also cover a node that is paused or cut off from the metadata, but would tie the bucket's erasure to nodes that are down, and to the disks' pauses of up to 12 hours.
The upload of such a node can still arrive after the erasure, and the hourly sweep deletes it.

**Tests.** `TestS3TimeoutFollowsProgress`, `TestCancelPutsEndsOnlyTheRunningS3Puts`, `TestSlowUploadDoesNotArriveAfterTheErasure`.
