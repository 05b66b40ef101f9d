# The SDK returned no headers for most records of a large append

**Found by** a model that tested the clients.

**Symptom.** For 60,000 records with a header of 300 bytes, the SDK and `read --json` had headers in one record. Both releases do that.

**Cause.** Above 16 MiB of repeated headers, a response has them once for each append. The SDK did not restore them.

**Fix.** It copies them from the previous record of the same append.

**Test.** `TestPageRestoresOmittedHeaders`.
