# A node gave a final TENANT_NOT_FOUND for a name that had been reused

Found by a model that recorded histories. [The SDK's part](recreated-tenant-not-found.md) has its own entry.

**Cause.** A node resolved a name from stale metadata, caught up, and its engine then refused the old ID. Only forwarded requests converted that refusal.

**Fix.** An append, read, trim or key query gets `UNAVAILABLE` if a tenant has the name after a metadata update. A `Tail` position without an ID resolves its name again until its first read has succeeded.

An `AppendStream` or `Upload` request without a `tenant_id` cannot wait for an update, so it gets `UNAVAILABLE` whenever the engine misses its tenant. Its retry gets the final answer.

**Tests.** `TestEngineRefusalOfAStaleIDIsNotFinalForAName`, `TestEngineRefusalOfAStaleIDIsNotFinalForANameOnAStream`, `TestTrimByNameAtANodeWithStaleMetadataCanBeRepeated`.

**Cost.** One metadata update for a request that races with a deletion.
