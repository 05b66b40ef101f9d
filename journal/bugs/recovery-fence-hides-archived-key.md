# After a recovery, an uncommitted fence hid the key of a kept record

**Found by** a model that tested recovery on real processes.

**Symptom.** `ResolveKey` answered `NOT_STORED` for a record in the log, and the retry stored it twice.

**Cause.** The survivor was a deposed leader with an uncommitted fence. The recovery applied it, and then adopted an earlier append of that key from the archive. The key index keeps the later commit time.

**Fix.** The fences of unapplied entries wait in the checkpoint until the log has all its records. One is then put only if its key has no append. This covers segments, packs and the targets of moves.

| Rejected | Why |
|---|---|
| Drop those fences | They can be acknowledged |
| Give them the log's previous commit time | That of an idle log can be below the key horizon |
| Replace the log by the archive's | It loses committed fences that are not uploaded yet |

**Tests.** `TestRecoveryOmitsAnUncommittedFenceOfAnArchivedKey`, `TestRecoveryKeepsAnUnappliedFence`.
