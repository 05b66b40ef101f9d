# A restore took an old catalog from a server with unordered listings

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** The restore exited with 0, and omitted a tenant that only the newer of two catalogs had.

**Cause.** It listed one key, which cannot be out of order.

**Fix.** It lists all of `catalogs/`, so such a server is refused. The two other listings of one key only test for any object, or delay the removal of a backup.

**Cost.** None. The directory has one or two objects.

**Tests.** `TestUnorderedListingYieldsNoOldCatalog`.
