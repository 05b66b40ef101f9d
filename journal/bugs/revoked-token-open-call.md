# A call that was opened before a revocation ran after it

**Found by** a model that tested the guards.

**Symptom.** With the headers sent before a revocation and the request after it, a token read, trimmed, deleted a tenant and created an admin token.

**Cause.** A unary call's token was checked only at its headers, and nothing limited the wait for its request.

**Fix.** `checkToken` follows each message, each wait for metadata, memory or a grant, and each read, and runs on the event loop just before the engine is called. A sweep every 500 ms ends the calls that wait.

**Tests.** `TestRequestThatArrivesAfterARevocationIsRefused`, `TestRevocationEndsCallsThatWaitForTheEngine`, `TestRevocationEndsAnUnfinishedRequest`.

**Cost.** Two to four lookups for each call. A call whose token expires while it waits now fails.

A point append that the engine has already queued is not taken back: it is concurrent with the revocation.
