# `storage_quota` did not count the new append's key, headers and envelope

**Found by** a model that tested storage. With a quota of 1,000 bytes, one append stored 4,293.

**Cause.** The check added the size of the records, while the log's size counts whole appends.

**Fix.** The check and the proposal build the same envelope (`makeEnvelope`).

**Cost.** None.

**Test.** `TestQuotaCountsTheKeyHeadersAndEnvelope`.
