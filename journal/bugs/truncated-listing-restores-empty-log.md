# A cut S3 listing restored an empty log

**Found by** a model that tested the archive.

**Symptom.** A response that ended after the XML declaration gave end offset 0 and exit code 0.

**Cause.** The AWS SDK returns an empty result for a 200 without a root element.

**Fix.** `List` requires `IsTruncated`, and a continuation token if that is true. An empty response to a deletion cannot be told from a success, so an erasure lists the segments again.

**Tests.** `TestIncompleteS3ListingIsAnError`, `TestErasureVerifiesItsDeletions`.

**Cost.** None.
