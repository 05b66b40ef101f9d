# A consumer whose creation a recovery has lost is not marked

**Found by** the model that added [the mark](consumer-misses-discarded-records.md).

**Symptom.** A worker creates its consumer and handles records. A recovery or a restore loses both. The next worker starts at the oldest record without an error, and takes new records with the reused offsets for repeats.

**Cause.** The surviving log equals one in which that consumer never existed. Any put also removes a mark, so after [a takeover across the recovery](takeover-hides-recovery.md) only that worker gets the error.

**Rejected.** Marking every missing consumer of a log with a later epoch: each new consumer would need a put for each tenant, forever. Handling no record until the creation is archived delays each new tenant by some 30 s, and needs an archive.

**Open.** `TestConsumerWhoseCreationARecoveryHasLostIsMarked` is the expected failure. A handler that saves its own position and reads from there, as the projector example does, notices both cases.
