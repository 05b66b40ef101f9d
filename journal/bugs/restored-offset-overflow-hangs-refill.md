# A restored offset could overflow

**Found by** a model that tested the guards.

**Symptom.** After a `RestoreLog` with offset 2^64-1, offsets wrapped and a refill recursed without end.

**Cause.** The server checked no range.

**Fix.** Offsets, byte positions and commit times of the log and of each append must be at most 2^62.

**Tests.** `TestRestoreLogRefusesRequestsThatWouldDamageALog`.

**Cost.** None.
