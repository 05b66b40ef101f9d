# After a recovery, an archived fence hid the key of a kept append

**Found by** a model that tested the recovery's fixes on real processes. Adopting a chain for its later trim caused it. It was not released.

**Symptom.** `ResolveKey` answered `NOT_STORED` for a record in the log, and the retry stored it twice.

**Cause.** The survivor was a deposed leader with an uncommitted append, whose key its successor had fenced. The recovery kept the append and imported the fence from a segment. The key index keeps the later commit time.
It mirrors [the uncommitted fence](recovery-fence-hides-archived-key.md), and packs already had a guard.

**Fix.** If the log keeps appends beyond the chain that may be uncommitted, the segments' fences are omitted, except those from before the survivor's first stored append. This covers every path that imports a segment's keys.

**Test.** `TestRecoveryOmitsAnArchivedFenceOfAKeptAppend`.

**Cost.** In that case, other fences that only the archive has were lost too, as with packs. [They are now kept](recovery-keeps-append-without-version.md).
