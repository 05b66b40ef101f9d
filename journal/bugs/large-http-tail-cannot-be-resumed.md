# An HTTP tail of many tenants cannot be resumed in one call

**Found by** a model that read the code of consumers.

**Symptom.** A call can follow 10,000 selected tenants, but its resumption with over about 750 positions gets 413.

**Cause.** Every JSON body but an append's is limited to 64 KiB.

**Fix.** The body of a `Tail` can have 3 MiB, which holds 10,000 positions with the longest names and numbers. Its bytes and its decoded positions are reserved in `message_bytes`, as over gRPC, also under a token for all tenants.

**Cost.** The largest body counts as 0.13 s of its account's processor time.

**Test.** `TestHTTPTailResumesTheLargestSelection`.
