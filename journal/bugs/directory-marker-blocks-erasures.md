# A directory marker in S3 blocked its tenant's erasure and all later ones

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** With an empty object `tenants/TENANT_ID/`, `erasure_waiting` named old versions in an unversioned bucket, and no erasure was confirmed.

**Cause.** `List` omits that key, so nothing deleted it, but `FindVersion` returned it.

**Fix.** `FindVersion` omits the keys that end with `/`. No node stores such an object.

**Cost.** The marker stays in the bucket.

**Tests.** `TestS3OmitsTheVersionsOfDirectoryMarkers`.
