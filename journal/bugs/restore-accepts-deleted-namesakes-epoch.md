# A restored tenant accepted the epoch of a deleted namesake

**Found by** a model that tested the clients.

**Symptom.** A cluster had had a tenant of the restored one's name. Its offset with `--log-epoch 1` was accepted, and a trim deleted restored records.

**Cause.** The restore replaced the [first epoch of the reused name](log-epoch-matches-recreated-tenant.md) by the archived tenant's.

**Fix.** A tenant that gets a new ID keeps the former. Its archived positions are refused anyway.

**Test.** `TestTenantThatIsRestoredUnderANewIDRefusesTheEpochOfADeletedNamesake`.

## A tenant that keeps its ID

Its archived positions have epoch 1 and must stay valid. The SDK adds the current tenant ID to an offset that has none, so the namesake's offset was the same request.

**Fix.** In a restored tenant with a reused name and no alias, epoch 1 counts only beside a tenant ID from the caller. Otherwise the offset is treated as one without an epoch, and is refused if the namesake had it.
The route names that epoch in `ambiguous_log_epoch`, so the SDK and `fairlog trim` omit it when they add the ID. The refusal names the restore's epoch, which is accepted.

**Rejected.** A first epoch from the ID counter for every tenant: [programs assume epoch 1](lost-tenants-offset-continues-in-namesake.md).

**Cost.** A reader of the archived tenant that saved the epoch but not the ID is refused at those offsets too.

**Test.** `TestTenantThatIsRestoredUnderItsIDRefusesTheEpochOfADeletedNamesake`.

**Inherent** only for released clients: the SDK or the CLI of 77f9a9b. They send the same bytes for the namesake's offset and for an archived position, so no node can refuse only the first.
