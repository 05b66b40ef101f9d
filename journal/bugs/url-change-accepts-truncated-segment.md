# After a new URL, a truncated segment passed the verification

**Found by** a model that tested the archive on real processes. It was not released.

**Symptom.** An interrupted copy of the bucket left a truncated segment. The lag ended, the replicas evicted its records, and deleting the old bucket lost them.

**Cause.** [The verification](url-change-to-copy-splits-chains.md) only looked for each segment's name in a listing.

**Fix.** The leader downloads every unexpired segment, and checks its manifest, frames and appends. That can take hours, so it runs beside the uploads, from the newest segment backwards.
Evictions continue once it has passed the appends that the replicas store ([or space is low](verification-stops-evictions.md)), and the lag ends once it has passed all. A node also evicts nothing before it has announced its new URL.

| Rejected | Why |
|---|---|
| Reading only the manifests | It misses a zeroed or missing range |
| Reading only the segments that the replicas still store | The end of the lag permits deleting the last copy of the others |
| Reading in the upload's job, as the listing did | The tenant would have no backup and no eviction for hours, and one failed request would start it again |

**Tests.** `TestReplicasKeepTheAppendsOfASegmentThatIsDamagedInACopyOfTheBucket`, `TestUploadsAndEvictionsDoNotWaitForTheVerificationOfEvictedSegments`.

**Cost.** One download of the archive after each new URL, but [not after the upgrade](upgrade-downloads-whole-archive.md). Its speed was not measured.
The progress is in the leader's memory, so a new leader or a move starts an unfinished tenant again.
