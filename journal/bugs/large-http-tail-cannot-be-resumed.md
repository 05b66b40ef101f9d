# An HTTP tail of many tenants cannot be resumed in one call

**Found by** a model that read the code of consumers.

**Symptom.** A call can follow 10,000 selected tenants, but its resumption with over about 750 positions gets 413.

**Cause.** Every JSON body but an append's is limited to 64 KiB.

**Open.** `TestHTTPTailResumesAThousandTenants` is the expected failure. No fix was tried: a larger limit needs a reservation for the decoded request.
