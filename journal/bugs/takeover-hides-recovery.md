# A takeover across a recovery hid it from the worker

**Found by** a model that read the code of consumers, before their release.

**Symptom.** A worker read a consumer just before its group lost two disks, and repeated its takeover until the recovery. That put removed the [mark](consumer-misses-discarded-records.md), and the worker continued without an error, although its predecessor can have handled discarded records.

**Cause.** A worker checked the mark only in the consumer that it had read.

**Fix.** In each SDK, a takeover whose result has another epoch than that read ends the tenant with `POSITION_DISCARDED`.

**Test.** The row of `TestSDKScenarios`. It was not repeated on real nodes.

**Cost.** The put has still removed the mark, so only this worker reports it. See [lost-consumer-is-not-marked.md](lost-consumer-is-not-marked.md).
