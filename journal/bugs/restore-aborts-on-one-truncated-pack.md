# One cut response aborted a whole restore

**Found by** a model that tested the archive.

**Symptom.** With 600 packs and 1% of cut responses, no run restored a tenant.

**Cause.** Catalogs, listings and the manifests of packs were read once.

**Fix.** Each gets 8 attempts.

**Tests.** `TestRestoreRepeatsTheRequestForAManifest`.

**Cost.** A wrong URL takes 2 s to fail.
