# The first log epoch also matches a recreated tenant (open)

**Found by** a model that tested the clients.

**Symptom.** An offset of a deleted tenant is refused by a new tenant of that name, unless it has a log epoch. With `--log-epoch 1` and no tenant ID, it continues in the new log.

**Cause.** Every tenant starts at epoch 1, and `checkBareOffset` takes any epoch as proof of the log's identity. A whole position has the tenant ID, and is refused.

**Fix.** None was tried. Either a first epoch must be unique, or an epoch in a reused name must need the ID.

**Test.** `TestFirstLogEpochOfADeletedTenantDoesNotMatchItsSuccessor`, expected to fail.
