# A consumer whose creation a recovery has lost is not marked

**Found by** the model that added [the mark](consumer-misses-discarded-records.md). **No fix is possible.**

**Symptom.** A worker creates its consumer and handles records. A recovery or a restore loses both. The next worker starts at the oldest record without an error, and takes new records with the reused offsets for repeats.

**Argument.** Take two runs with the same appends and the same loss. In the first, a worker creates the consumer within the lost seconds. In the second, no worker has ever run.
The surviving disks and the bucket are equal in both, and so are the requests of the worker that starts next, at any later time. The first needs `POSITION_DISCARDED`. The second is promised a start at the oldest record.
Only the handler's own state differs, so only a handler that saves its position and reads from there can tell, as the projector example does.

| Way to make the runs differ, or to refuse both | Why not |
|---|---|
| Mark every missing consumer of a log with a later epoch | Each new consumer would need a put for each tenant, forever |
| Mark them for some time after the recovery | It refuses new consumers in that time, and still misses a worker that returns later |
| Handle no record until the creation is archived | It delays each new tenant by some 30 s, and needs an archive |
| Record consumers' names in the metadata | The same loss can take that command, and a put would need the metadata's quorum |

**Test.** `TestConsumerWhoseCreationARecoveryHasLostIsMarked` is the expected failure. [A put across the recovery](takeover-hides-recovery.md) no longer removes an existing mark.
