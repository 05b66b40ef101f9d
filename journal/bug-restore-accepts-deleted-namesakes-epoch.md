# A restored tenant accepted the epoch of a deleted namesake

**Found by** a model that tested the clients.

**Symptom.** A cluster had had a tenant of the restored one's name. Its offset with `--log-epoch 1` was accepted, and a trim deleted restored records.

**Cause.** The restore replaced the [first epoch of the reused name](bug-log-epoch-matches-recreated-tenant.md) by the archived tenant's.

**Fix.** A tenant that gets a new ID keeps the former. Its archived positions are refused anyway.

**Test.** `TestTenantThatIsRestoredUnderANewIDRefusesTheEpochOfADeletedNamesake`.

**Open** for a tenant that keeps its ID. The SDK adds the current tenant ID to an offset that has none, so the namesake's offset with epoch 1 and a saved position of the archived tenant
are the same request. Refusing it would end every archived reader's position, which a restore promises to keep. A first epoch from the ID counter for every tenant would separate the two,
but [programs assume epoch 1](bug-lost-tenants-offset-continues-in-namesake.md). A whole position has the namesake's ID, and is refused. `TestTenantThatIsRestoredUnderItsIDRefusesTheEpochOfADeletedNamesake` shows it.
