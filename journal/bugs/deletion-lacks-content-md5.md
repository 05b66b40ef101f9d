# DeleteObjects had no `Content-MD5`

**Found by** comparing the requests with the S3 API reference, and then a mock server that requires the header.

**Symptom.** Such a server refused every deletion, so no erasure ended. So did a server without DeleteObjects.

**Cause.** The AWS SDK sends only `x-amz-checksum-crc32`.

**Fix.** `Content-MD5` replaces that header, as in uploads. After the status 501, the objects are deleted one by one.

**Tests.** `TestS3DeletionHasContentMD5AsItsOnlyChecksum`, `TestS3ServerWithoutDeleteObjectsDeletesEachObject`.
