# After a corrected clock fault, a recovery made a tenant refuse all new keys

**Found by** a model that tested recoveries with clock faults on real processes.

**Symptom.** All clocks were 30 days ahead for one append, and were corrected. Two days later, a node that had been down for 2 hours was recovered.
The tenant then answered `KEY_EXPIRED` to every new key with a current `first_sent_time` for 24 hours, and the status had no problem.

**Cause.** After a correction, a log's stored commit times stay ahead of their dates. The salvage took the archive's key horizon without its date,
so the stored time counted as the date. The leader moves a date back that far only after 24 hours.

**Fix.** The salvage takes the date, the cuts and [the ages](recovery-ages-by-wall-clock.md) from the archive.

**Cost.** None.

**Test.** `TestRecoveryKeepsTheDateOfAnArchivedKeyHorizon`.
