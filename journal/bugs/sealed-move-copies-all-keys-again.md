# A new leader copied all keys of a move again

**Found by** a model that tested limits.

**Symptom.** After a leader change in the last round, a tenant with 8 million keys was unavailable for 21 s. Before that round, each leader change or failed fetch restarted the keys.

**Cause.** Only the leader's memory held the progress of the keys.

**Fix.** A round stores its keys before its records, so the target has all keys up to the time of its last record, and a leader starts there.
That covers neither a round that is still copying keys nor a log without records. So the leader also keeps its cursor, and stores it in the metadata
every 5 s and after the round (`move/key_progress.go`). A resumed round copies only keys: the ones below the cursor are complete only up to the interrupted round's time.

Rejected: the previous commit time of the target's trim boundary. The source can have trimmed after the round began, so nothing ties that time to the copied keys.

**Tests.** `TestNewLeaderCopiesNoKeysAgainInTheLastRound`, `TestNextLeaderResumesTheKeysAndThenCopiesTheNewerOnes`.

**Cost.** One metadata command per 5 s of copying keys, from format version 3. A refill still copies its keys again after a restart.
