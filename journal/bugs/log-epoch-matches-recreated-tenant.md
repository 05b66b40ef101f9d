# The first log epoch also matched a recreated tenant

**Found by** a model that tested the clients.

**Symptom.** An offset of a deleted tenant was refused by a new tenant of that name, unless it had a log epoch. With `--log-epoch 1` and no tenant ID, a read, a tail, a trim and a conditional append took effect in the new log.

**Cause.** Every tenant started at epoch 1, and `checkBareOffset` takes any epoch as proof of the log's identity.

**Fix.** From format version 3, a tenant that reuses a name gets `first_epoch_alias` from the ID counter. Clients see that number as its first epoch, and a lower one is refused. The archive still names the first epoch 1.

**Rejected by reasoning.** Requiring the tenant ID beside epoch 1: the SDK adds the current ID itself, and errors name only the epoch, so documented programs would have failed.
Listing an epoch that starts at offset 0: every offset without an epoch would then be refused, not only the ambiguous ones.

**Test.** `TestFirstLogEpochOfADeletedTenantDoesNotMatchItsSuccessor`. `TestBareOffsetDoesNotFollowARecreatedTenant` now takes the epoch from the refusal instead of assuming 1.

**Cost.** A program that assumes epoch 1 in a reused name is refused. A name that was reused before format version 3 keeps epoch 1, because saved positions have it.
