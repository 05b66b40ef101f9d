# Without a metadata quorum, one unknown name blocked a client's other tenants

Found by two models, which tested the clients and the operator's tools. An append to an existing tenant failed after 30 s because the same client was also looking up a deleted one.

**Cause.** All waiting names shared one `GetRoutes` request, which fails as a whole if a name is unknown and the node cannot update its metadata.

**Fix.** A lookup first uses `local_only`, which needs no quorum. The names that it does not find go to a second queue with its own requests. Leader searches are local too. `Tail` no longer discards its tenants' cached routes.

**Rejected.** Bisecting a failed request takes 5 s for each level. A partial response would still wait for the failed update.

**Tests.** `TestUnknownTenantDoesNotBlockOtherRoutesWithoutAMetadataQuorum`, `TestLocalRouteLookupNeedsNoMetadataQuorum`.

**Cost.** A name that does not exist takes two lookups. A node of an earlier release ignores the new field, and behaves as before.
