# A node gave a final TENANT_NOT_FOUND for a name that had been reused

Found by a model that recorded histories. [The SDK's part](bug-recreated-tenant-not-found.md) has its own entry.

**Cause.** A node resolved a name from stale metadata, caught up, and its engine then refused the old ID. Only forwarded requests converted that refusal.

**Fix.** An append, read, trim or key query gets `UNAVAILABLE` if a tenant has the name after a metadata update. A `Tail` position without an ID resolves its name again until its first read has succeeded.

**Not changed.** An `AppendStream` or `Upload` request without a `tenant_id` can still lose this race, which lasts from the name's lookup to the engine's next event. The SDK always sends an ID.

**Tests.** `TestEngineRefusalOfAStaleIDIsNotFinalForAName`, `TestTrimByNameAtANodeWithStaleMetadataCanBeRepeated`.

**Cost.** One metadata update for a request that races with a deletion.

**Expected to fail.** `TestEngineRefusalOfAStaleIDIsNotFinalForANameOnAStream`.
