# A token with a newline looked like an outage

**Found by** a model that tested the clients and reports.

**Symptom.** With the content of `fairlog token create > FILE` as its token, each call of the SDK failed after 30 s with "the leader was not reached in time". The CLI reported a timeout for a token with a byte order mark.

**Cause.** gRPC refuses to send metadata that is not printable ASCII. The SDK took that error for an unreachable node, and retried.

**Fix.** It removes a byte order mark and surrounding whitespace, and replaces other such bytes, so that the node answers `UNAUTHENTICATED`.

**Test.** `TestTokenFromAFileIsTrimmedOrRefused`.
