# An append with different damage on every replica was lost

**Found by** the model that wrote the repair, as a known limit.

**Symptom.** The append stayed unreadable, and blocked its log's tails, snapshots and moves.

**Cause.** A repair accepted only a whole valid copy.

**Fix.** After all sources have failed twice, the node fetches their stored bytes unverified (`logcopy/majority.go`). It tries the bitwise majority of three
copies, and then both sides of up to six differing ranges of each pair. Only a result that passes the envelope's checksum, the digest and the index is stored.
The request is a `FETCH_RECORDS` with a marker in its data, which an earlier release answers as before. The same damage in every copy, or overlapping damage on
the only two copies, stays unrepairable. For `EIO` in an index see [unreadable-range-is-never-repaired](unreadable-range-is-never-repaired.md).

**Tests.** `TestAppendWithDifferentDamageOnEveryReplicaIsRepaired`, with three copies and with two.

**Cost.** Each retry of an unrepairable append transfers its copies.

**Expected to fail.** `TestAppendWithTheSameDamageOnEveryReplicaIsRepaired`.
