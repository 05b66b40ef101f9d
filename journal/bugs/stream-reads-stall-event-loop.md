# Concurrent stream reads stalled the event loop

**Found by** a model that tested neighbors.

**Symptom.** Beside 64 `ReadStream` calls of 16 MiB, another tenant's p99 was 50 to 188 ms.

**Cause.** Each call copied 16 recent appends on the loop in every round, so a round had up to 256 MB. The reservation of pages had since lowered the concurrency, and the p99 to between 7 and 17 ms.

**Fix.** A tenant's stream reads share one queue, from which a round starts 256 KiB.

**Cost.** A step of a page waits for one round, as before. The processor time is still charged at the end of a page.

**Test.** `TestConcurrentStreamReadsCopyABoundedSizeInOneRound`.
