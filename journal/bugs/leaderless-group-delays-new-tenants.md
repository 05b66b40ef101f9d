# A leaderless group delays a worker's new tenants in other groups

**Found by** a model that tested consumers on real nodes.

**Symptom.** With 3,000 tenants and one group without a quorum, a worker of any SDK handled a new tenant of a healthy group after 12 to 23 s, instead of 0.2 to 0.5 s.

**Cause.** A tenant that cannot be read lowers `next_marker` to its log ID, so each search lists nearly all tenants. Each page waits 3 s for the leader, and the SDKs start no tenant before the last page.

**Open.** `TestSearchBesideAnUnavailableTenantListsNoOtherAgain` is the expected failure. No fix was tried. The marker could stay, if each SDK read the failed tenants by name, concurrently with its searches.
