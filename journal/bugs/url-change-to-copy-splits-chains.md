# A change of the URL to a copy split the chains

**Found by** a model that tested the archive.

**Symptom.** During a rolling change, replicas dropped records that only the old bucket had. The status showed no problem.

**Cause.** A copy has the marker too.

**Fix.** A node whose URL is new stores `locations/NONCE` and names it in the metadata before it uploads a log. Every node uses only a bucket with that object.

**Tests.** `TestNodesLeaveABucketOnceOneUsesACopyOfIt`.

**Cost.** Format version 3. Nodes with the old URL upload nothing until their restart. What was uploaded between the copy and the first restart needs a second copy.

**Rejected.** Requiring equal URLs: two endpoints of one bucket would stop all uploads.

## An outdated copy passed for complete

A model that listed the known limits found that the lag stayed 0 although the copy lacked those uploads. A restore then lacked records, and nothing kept the operator from deleting the old bucket.

**Fix.** After a change of the location, every uploaded log needs a new segment. That has the content of its packs, and is stored only if the bucket lists each unexpired segment of the chain.
Until then the log's whole age counts as lag, it evicts nothing, and the error names the missing segment. The segment's nonce starts as the location's does, which records the verification across leaders and moves.

**Tests.** `TestPackThatACopyOfTheBucketLacksIsUploadedAgain`, `TestSegmentThatACopyOfTheBucketLacksCountsAsLag`.

**Cost.** One segment and one listing for each tenant, and `archive_lagging` meanwhile. Nodes whose URLs differ cause that at each restart.

**Rejected.** A last object in the old bucket as the proof of a second copy: no node with the old URL may be left to store it, and a copy is not atomic.

## The missing segments were unreadable

Their records were evicted, and a node that was given only the new URL could not reach them until the operator's second copy.

**Fix.** From format version 4, the metadata has the old URL, and [the cluster makes that copy](../archive-handover.md) before it uses the new bucket. If it cannot, it waits for the operator's.

**Tests.** `TestChangeOfTheURLToAnOutdatedCopyLosesNoRecord` and `TestMoveWithSeparateCredentialsWaitsForTheSecondCopy`.
