# CheckDeletion described a later tenant of the same name

**Found by** a model that tested the guards.

**Symptom.** At a node with stale metadata, a deleted tenant's token got the offsets and sizes of the new tenant.

**Cause.** The request was forwarded by name alone.

**Fix.** `CheckDeletionRequest` has a `tenant_id`, which the forwarder sets.

**Tests.** `TestCheckDeletionAtAStaleNodeDoesNotReachARecreatedTenant`.

**Cost.** A new field, which a leader of an earlier release ignores.
