# `erase_time` was set while a versioned bucket had the records

**Found by** reading the deletion's requests against the S3 API.

**Symptom.** In a versioned or locked bucket, `fairlog tenant deletions` showed a tenant as erased while every segment and pack remained as an old version.

**Cause.** A deletion names no version, and the check after it listed only current objects.

**Fix.** After the current objects are gone, the metadata leader lists versions, and confirms only when none can have the tenant. Otherwise it reports the cause.
Later deletions lose their current objects meanwhile, and a refused listing does not pause uploads.

| Question | Options | Choice |
|---|---|---|
| Who deletes the versions | The nodes, whenever their credentials allow it; or the bucket's lifecycle rule | The rule. c141ecf documents versions as the only way to undo a deletion, and an upgrade with broad credentials would have removed that silently. A versioned bucket needs the rule anyway, for packs and trimmed segments |
| Which old packs have the tenant | Read each; or count all that were deleted before the last current copy was | The second. 64 groups delete about 730,000 packs a day (computed), so 30 days are 22 million reads. A lifecycle rule expires them in the same order, so little is lost |
| Where that time is kept | The leader's memory; the metadata; an object | The object `swept/ID`. Each new leader would restart a wait of weeks, and a node's clock is not the bucket's |
| Credentials without `s3:ListBucketVersions` | Infer "never versioned" from response headers; or require it | Required, as an upgrade step. A wrong inference would be this bug again |
| A server without the listing | Never confirm; always confirm; ask for its versioning | Ask. The listing is tried on the archive's marker, because a server that ignores `?versions` returns what the SDK takes for an empty one |

**A wrong guess.** The first rule counted each old pack that had been *stored* before that time. Other tenants' packs stay current for up to an hour, and delayed the erasure by that:
the lifecycle test failed. The time of the delete marker is exact. Only where that time is unknown, as in a suspended bucket, the time of the upload counts.

**Tests.** `TestErasureWaitsForEachKindOfOldVersion`, `TestErasuresFollowALifecycleRuleAcrossLeaderChanges`, `TestOnlyAnUnversionedS3BucketMayLackTheListingOfVersions`,
and on SeaweedFS `TestS3FindsOldVersions` and `TestErasureNamesWhatKeepsItsCopiesInS3`. None ran on AWS.

**SeaweedFS 4.18** keeps listing an object from before versioning was enabled as current after its deletion. So the tests have no such object, and an erasure of one would stay unconfirmed there.

**Limit.** A metadata leader of c141ecf confirms as before, until it is upgraded.

**Review by another model.** A move copied `swept/ID` into a bucket that still had a pack of the tenant. That pack was deleted after the copied object's time, so its version did not count, and the erasure was confirmed.
The name now has the location's nonce (`TestErasureThatWaitsDuringAMoveCountsTheVersionsOfTheNewBucket`). Requiring `s3:ListBucketVersions` is kept: without it nothing is confirmed wrongly, and the status names the permission. Not tried: a real S3 server.

**Second review.** While a node is down, the archive's objects are deleted, and `fairlog tenant deletions` names that node and the archive without a time limit. The erasure was confirmed 3 s after `node remove`, and 14 s after the node's start on an empty disk. Not tried: a paused upload on real processes, and the other fixes of the first review.
