# During an upgrade, a read of a stream reported a trim

**Found by** a model that tested streams.

**Symptom.** While a node of c141ecf led a trimmed tenant, `ReadStream` through an upgraded node got `OFFSET_TRIMMED` instead of `FAILED_PRECONDITION`.

**Cause.** The old leader ignored the stream, and read offset 0. The forwarding node noticed that only in a successful response.

**Fix.** It checks the format version before it forwards the read.

**Test.** `TestStreamsAreRefusedUntilTheUpgradeIsComplete`, whose tenant is now trimmed.
