# The audit log had no denied call, and named nobody

**Found by** a model that used the product as a new user would.

**Symptom.** A token with only the `read` scope tried to delete and to trim its tenant. Both got `PERMISSION_DENIED`, and no node logged either.
The entries of permitted calls had only a token ID.

**Cause.** Each handler wrote its entry after the authorization.

**Fix.** `requireAdmin` takes the operation's name and logs its own refusal, so a new method cannot omit that. `Trim` does the same.
Every entry has the token's subject and the client's address, which a node forwards in headers beside the token's ID.

**The bound.** Any tenant can cause denials, at thousands per second. One limit for the node would let a flood hide another token's calls, so each of
100 tokens gets 10 entries per minute, and an entry at the end of the minute counts the rest. That is at most 1,111 entries per minute.
An entry has no value of the request but 128 bytes of the tenant's name. Calls without a valid token are refused before their request is read, and have only a metric.

**Tests.** `TestDeniedAdministrativeCallsAreAudited`, `TestDeniedCallsAreAuditedAtABoundedRate`, `TestAuditLogHasTheClientsSubjectAndAddressAtEveryNode`.

**Review by another model.** The bounds of the denial table were only read.
