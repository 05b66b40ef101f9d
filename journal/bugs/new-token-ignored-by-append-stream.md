# Point appends kept the token of a deleted tenant

Found by a model that tested the clients. After a tenant was created again and `GetToken` returned a token for it, every point append got `TENANT_NOT_FOUND`.

**Cause.** An append stream keeps its first token, and was replaced only after `UNAUTHENTICATED`. A deleted tenant's token stays valid.

**Fix.** `TENANT_NOT_FOUND` and `PERMISSION_DENIED` also replace the stream if the token has changed. A call follows at most 8 tokens, so a refusal is final even if `GetToken` mints a new one each time.

**Tests.** `TestAppendStreamIsReopenedForATokenOfAnotherTenant`, `TestRefusalIsFinalAlthoughEachTokenIsNew`.

**Cost.** None.
