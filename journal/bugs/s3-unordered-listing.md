# A bucket with unordered listings was accepted

**Found by** reading the S3 API reference.

**Symptom.** The first name of a listing counts as the newest catalog or segment. A directory bucket returns names in any order, so a restore could take an older one.

**Fix.** The names that AWS reserves for directory buckets are refused in the URL. From any other server, a listing whose keys descend is an error.

**Left at first.** A listing of one key cannot show its order, so [a restore could take an old catalog](unordered-listing-restores-old-state.md).

**Tests.** `TestOpenNamesTheMistakeOfAURL`, `TestUnorderedS3ListingIsAnError`.
