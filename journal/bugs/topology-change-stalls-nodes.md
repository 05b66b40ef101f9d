# At the documented limits, a topology change blocked every event loop

**Found by** a model that tested the operator's tools. With 100,000 tenants and 2,048 groups, `node add` left up to 1,366 groups without a leader for over 20 s.

**Cause.** After each topology change and election, every led group listed its tenants by a scan of all tenants. The stall caused more elections.

**Fix.** The metadata indexes tenants by group and then by name, so `Apply` sees the same order as before.

**Cost.** One more tree insertion for each change of a tenant, and about 1 MB for 100,000 tenants.

**Tests.** `TestListingAGroupDoesNotScanAllTenants`, `TestGroupIndexEqualsAScanOfAllTenants`.
