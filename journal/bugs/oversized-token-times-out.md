# An oversized token looked like an outage

**Found by** a model that tested the reports and limits.

**Symptom.** With a file of 20 KB as its token, each call of the SDK failed after 30 s with "the leader was not reached in time".

**Cause.** gRPC refuses headers above the node's limit with `INTERNAL`, which the SDK retries.

**Fix.** The SDK sends at most 4 KiB of a token, which the node refuses as too long. `New` does not check it, because it would have to call `GetToken` earlier than programs expect. Python and TypeScript refuse such a token themselves.

**Tests.** `TestTokenAboveTheHeaderLimitIsRefusedWithItsCause`, and the row of `TestSDKScenarios`.
