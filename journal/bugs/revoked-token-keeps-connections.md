# A revoked token kept its tenant's connections

**Found by** a model that tested the guards.

**Symptom.** After the revocation, 102 idle connections made each node refuse the tenant's new token.

**Cause.** A connection kept the reservation and the payer of its first token.

**Fix.** The sweep passes a connection whose token has ended to one of its calls with a valid token, or else makes it the first to be replaced. It aborts a call 10 s after its token has ended, and 1 s later closes a connection that still holds it.

**Tests.** `TestRevokedTokenLosesItsConnections`, `TestRevokedTokenLosesACallWhoseClientDoesNotRead`.

**Cost.** A scan of all connections every 500 ms.

**Rejected.** Closing an idle connection at once races with a call that has the renewed token, whose outcome would be unknown.
