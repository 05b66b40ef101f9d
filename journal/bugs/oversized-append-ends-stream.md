# An oversized append ended its stream

**Found by** a model that tested the guards.

**Symptom.** While `message_bytes` was scarce, an append of 200 KB ended the stream, and its successors got no result.

**Cause.** Without a reservation the reader holds one incomplete append of at most 128 KiB.

**Fix.** A larger field is skipped as it arrives, keeping only its tenant and request ID for the `TOO_LARGE`.

**Tests.** `TestOversizedAppendWithoutAReservationFailsAlone`.

**Cost.** None.
