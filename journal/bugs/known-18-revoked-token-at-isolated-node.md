# A node that was cut off let a revoked token create another

**Found by** a model that tested the guards.

**Symptom.** 20 s after its revocation, an admin token created a new one at a node without peers. With only the peer port cut, it also read and appended through that node.

**Cause.** `CreateToken` and every change ignored a failed metadata update. A forwarded call had only the node's credential.

**Fix.** Changes and `CreateToken` wait up to 5 s for current metadata, and then fail. A forwarded call has the client's token ID, in a header or, on the shared append stream, in each append. The receiver checks it, and the forwarder remembers a refusal. `RevokeToken` returns once each node that answers has saved it.

**Tests.** `TestAdministrationNeedsCurrentMetadata`, `TestLeaderRefusesARevokedTokenThatAStaleNodeForwards`, `TestRevocationHasReachedEveryNodeWhenItReturns`.

**Cost.** No token can be created online without a metadata quorum; `--cluster-key-file` still works. A revocation takes a checkpoint on each node, and 2 s beside a paused one. 35 bytes for each forwarded append.

**What has no fix.** A node that reaches nobody who has the revocation cannot tell it from an outage of the metadata group, in which existing tenants must still write. So a majority of a group that is cut off together accepts the token for that group, and a lone node for its own report and routes. A lease would end both, and that promise with them. A refusal that a forwarder learned from the leader is only in its memory.

**Expected to fail.** `TestLeaderWithoutCurrentMetadataRefusesARevokedToken`.
