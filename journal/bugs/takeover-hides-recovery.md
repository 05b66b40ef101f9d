# A takeover across a recovery hid it from the worker

**Found by** a model that read the code of consumers, before their release.

**Symptom.** A worker read a consumer just before its group lost two disks, and repeated its takeover until the recovery. That put removed the [mark](consumer-misses-discarded-records.md), and the worker continued without an error, although its predecessor can have handled discarded records.

**Cause.** A worker checked the mark only in the consumer that it had read.

**Fix.** In each SDK, a takeover whose result has another epoch than that read ends the tenant with `POSITION_DISCARDED`.

**Test.** The row of `TestSDKScenarios`. It was not repeated on real nodes.

**Second fix.** That put had still removed the mark, so only this worker reported it, and so could a commit that was in flight. A put with a position of an earlier epoch now keeps the mark, unless it rewinds.
A read of a marked consumer returns the current epoch unless its offset is discarded, so each documented confirmation still removes it. `TestPutsThatAreInFlightAcrossARecoveryKeepTheDiscardedOffset` covers both.

**Cost.** A worker that outlasts a recovery and stops before its tenant's next record leaves the mark to its successor.
