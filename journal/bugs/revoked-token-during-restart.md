# A restarted node accepted a token that it had refused

**Found by** a model that tested the guards.

**Symptom.** A node that was killed just after a revocation served records to that token while it started.

**Cause.** The metadata was saved only every 2 s, and the restarted node forwarded the read with its own credential.

**Fix.** A revocation requests a checkpoint at the next tick. Until that is durable the node answers the token with `UNAVAILABLE`, so `UNAUTHENTICATED` is never taken back. The leader checks a forwarded token too.

**Tests.** `TestNodeThatRestartsAloneStillRefusesARevokedToken`, `TestRevocationIsFinalOnlyOnceItIsSaved`.

**Cost.** While a node saves a revocation, or cannot because its disk is stalled, every revoked token gets `UNAVAILABLE` from it.

**Rejected.** Refusing all calls after a start until a metadata update succeeds would stop existing tenants without a metadata quorum.
