# Slow imports made another tenant's import fail

**Found by** a model that tested the guards.

**Symptom.** Four uploads at 400 KB/s held 85% of `bulk_bytes`, and an idle tenant got `THROTTLED` after 10 s.

**Cause.** Twice the declared size was reserved for as long as the body took.

**Fix.** An append still reserves all of it first. While the pool is scarce, a slow one keeps only what has arrived and grows without waiting, and after 5 s it is refused if it holds more than its tenant's part.

**Tests.** `TestSlowImportYieldsItsMemoryToAnotherTenant`.

**Cost.** A slow import can get `THROTTLED` at its last byte, if others have taken the memory. The other tenant waits up to 0.5 s, or 5.5 s behind one that has sent almost all.

**Rejected by reasoning.** With growth alone, concurrent fast imports each hold a part and none completes. With eviction alone, two slow imports evict each other for ever.
