# A short deadline made the status report running nodes as down

**Found by** a model that tested the clients.

**Symptom.** `GET /v1/status?timeout=500us` returned 200 with two nodes down.

**Cause.** A report that the caller's deadline ended counted as silence.

**Fix.** `collectView` returns `TIMEOUT` if that deadline has passed.

**Tests.** `TestNodeWithoutMetadataReportsNoStatus`.

**Cost.** Beside a silent node, a status needs a deadline above 750 ms.
