# A key with other streams was confirmed as a duplicate

**Found by** a model that read the promises of streams.

**Symptom.** A transfer with the records `-100` and `+100` was stored in the streams `a` and `b`. The same key and records for `b` and `a` were confirmed as a duplicate, although that transfer never happened.

**Cause.** The key index has one digest, which was that of the body. Stream names are in the envelope.

**Fix.** From format version 5, an append's streams are stored under another header name, which says that its key digest covers them. The digest follows from the stored append alone,
so replays, copies, restores and recoveries get the same one, and an append of 2c5a5ba7 keeps its own.

A stored digest that equals the body's is either that of an append without streams, or of one from version 4. `Log.StreamDigestStart` tells them apart: from that offset on, no append is of the second kind.
Before it, a retry is compared by its records alone, because the retry of an old append must stay a duplicate.

| Considered | Why not |
|---|---|
| Cover the streams in every replica's index, without a new header name | Keys are copied to nodes of 2c5a5ba7, which would refuse true retries |
| Compare with the stream index, which has each version's offset | It gives the number of records in each stream, so a reversed transfer still matches. It also needs disk reads before admission |
| Read the stored envelope | Keys outlive their records |
| The time of the raise, instead of an offset in each log | A leader with stale metadata writes the old form after that time |

Headers stay uncompared: a retry can carry another trace ID.

**Cost.** Each replica hashes the stream names of an append once more. Stored sizes are unchanged. The archive's objects with such a log have version 3, which earlier programs refuse.

**Tests.** `TestKeyOfAnAppendWithOtherStreamsIsAConflict`, `TestRetryOfAnAppendWithStreamsIsADuplicateThroughAnUpgrade`, `TestVersion4DirectoryOpens`. The simulator repeats stored appends with other streams.
