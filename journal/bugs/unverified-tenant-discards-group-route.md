# The refusal of an unverified tenant discarded its group's route

**Found by** a model that read the code of forwarded Tails. The simulator confirmed the refusal, but no delay was measured on real processes.

**Symptom.** After a recovery of the metadata, a leader refuses a tenant whose log may have moved. At each retry, a client forgot the leader of the whole group, so its other tenants waited for a search.

**Cause.** That `UNAVAILABLE` had no `leader_node_id`.

**Fix.** It names the leader unless the group is blocked. The client then holds back only that tenant.

**Test.** `TestRefusalOfAnUnverifiedTenantNamesItsLeader`.
