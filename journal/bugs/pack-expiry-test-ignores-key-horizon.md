# The test of expiry in packs no longer checked the key horizon

**Found by** a model that reviewed [the expiry of the newest trimmed keys](newest-trimmed-keys-never-expire.md). The product was correct.

**Symptom.** With a `countExpiredBytes` that ignores the key horizon, `TestExpiredAppendsLeaveThePacksFromBeforeARecovery` failed before that change, and passed after it.

**Cause.** It no longer has a trimmed append whose key is kept.

**Fix and test.** `TestTrimmedAppendWithAnUnexpiredKeyStaysInThePacksFromBeforeARecovery` has one, and fails with that mutation.
