# A Python or TypeScript writer with one attempt could get a false THROTTLED

**Found by** a model that read the SDKs.

**Symptom.** An append that had waited behind a small window for over half of `attempt_timeout` was refused as soon as it became the writer's first.

**Cause.** The rule that an append waits for at most half of its attempt counted its time in the queue before that attempt.

**Fix.** The wait counts from the start of the attempt.

**Test.** `test_time_in_a_writers_queue_does_not_count_toward_an_attempt`, and "the time in a writer's queue does not count toward an append's attempt".

**Cost.** None.
