# A live tail reserved its messages twice

**Found by** a model that read [the reservation of responses](../charged-input.md), which caused it. Only the test has shown it: two loads on real nodes did not. No release has it.

**Symptom.** A `Tail` without `accepts_batches` ended with `THROTTLED` while its tenant's parts of `response_bytes` and `message_bytes` were full.

**Cause.** A batch of new records holds `delivery_bytes` until its last message is written. `requestStream.SendMsg` also copied and reserved each earlier message above 32 KiB, and refused it without room.

**Fix.** It passes those messages on. That saves the copy.

**Test.** `TestLiveTailOfATenantNeedsOnlyDeliveryBytes`.
