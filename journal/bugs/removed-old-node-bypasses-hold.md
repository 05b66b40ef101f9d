# A removed node still forwarded with a node's authority

**Found by** a model that tested the operator's tools.

**Symptom.** Through a removed node of the first release, a revoked token trimmed held records, without an audit entry.

**Cause.** Only the peer port refused that node. Its metadata was frozen, and the gRPC port accepted any node credential.

**Fix.** `checkToken` refuses the credential of a removed node, also on an open stream, except for reports and usage blocks.

**Tests.** `TestRemovedNodeCannotForward`.

**Cost.** A removed node answers `UNAVAILABLE`, so take it out of a load balancer before the removal.
