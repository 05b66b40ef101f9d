# A recovery of many groups blocked its node for minutes

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** With 128 groups and 30,000 tenants, `node recover --accept-data-loss` exited with 3 after 3 s and printed no offsets. With 1,024 groups, the survivor
failed most calls of `fairlog status` and served no read for 83 s. With 50,000 tenants that took 128 s, and the metadata file had 98 MB.

**Cause.** The event loop did work in proportion to groups times tenants, so the client took the node for dead.

- Each group called `ListAdoptions` twice, which visits the logs of all rebuilt groups. Release 77f9a9b blocks for about as long.
- Each tenant's `LogSearch` listed every lost group.
- `RecoverGroups` searched the list of lost groups for each pair of groups.

**Fix.** The groups that wait for adoptions share one `ListAdoptions`. A tenant of a lost group gets the list only if it is moving, because `finishRecovery` ends its search.
`RecoverGroups` uses a set. With 1,024 groups and 30,000 tenants, the command exits with 0 after 5 s.

**Cost.** None.

**Test.** `TestRecoveryOfAllGroupsAddsBoundedMetadataPerTenant` covers the size. The duration was measured on real processes, and has no test.
