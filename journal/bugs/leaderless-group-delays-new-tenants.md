# A leaderless group delays a worker's new tenants in other groups

**Found by** a model that tested consumers on real nodes.

**Symptom.** With 3,000 tenants and one group without a quorum, a worker of any SDK handled a new tenant of a healthy group after 12 to 23 s, instead of 0.2 to 0.5 s.

**Cause.** A tenant that cannot be read lowers `next_marker` to its log ID, so each search lists nearly all tenants. Each page waits 3 s for the leader, and the SDKs start no tenant before the last page.

**Fix.** A failure no longer lowers the marker. A search sets `leader_timeout_ms` to 250, and each SDK reads the failed tenants by name, concurrently with its next searches.
It ignores such a result if a search has meanwhile listed the tenant, or a later one of that name. The first read of a worker's named tenants has the same timeout.

A node's own selection for `Tail` had the same mistake: each round waited up to 3 s for a silent leader. Each group now has its own read.

With 3,000 tenants on six nodes, and two paused nodes that left four of seven data groups without a quorum, a new tenant's first record took 0.05 to 0.8 s in the three SDKs, and under 0.1 s over HTTP.
A tenant that was created in a stopped group followed within 0.6 s of its first append.

**Rejected.** A listing without consumers, and a read for each group. A worker must [start its takeovers before it creates a consumer](replaced-worker-fences-successor.md), which needs one result for all available groups.

**Cost.** During an outage, the first search and one in each minute take 250 ms for each 1,000 tenants. A tenant whose leader needs longer is read by name, in one call with those of a stopped group, so it can start 3 s late for each 1,000 of them.

**Regression.** A reviewing model paused the leader of a worker's only tenant, created another tenant, and started a successor. That created the new tenant's consumer before its takeover, so the replaced worker took it over, and the successor exited: in 3 of 20 rounds on real nodes, and in none of 20 after this fix.
After a first search with failures, the tenants without the consumer now wait for one read of the failed ones: up to 3 s for each 1,000. Those with the consumer start at once. The row `creation follows an election` shows it.

**Tests.** Two rows of `sdkScenarios`, `TestSearchBesideAnUnavailableTenantListsNoOtherAgain`, `TestLagPageWaitsOnlyForItsLeaderTimeout` and `TestTailFindsNewTenantsBesideASilentGroup`.
