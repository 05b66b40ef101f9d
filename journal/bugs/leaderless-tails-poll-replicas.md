# Forwarded Tails without a leader polled the replicas for each position

**Found by** a model that tested [an earlier fix](tail-retries-exhaust-forwarded-reads.md) on six nodes. It was not released.

**Symptom.** With 3,000 forwarded positions whose groups had no quorum, the receiving node used 140% to 210% of a core, and 30% before that fix.

**Cause.** After a leader search of 5 s, a position started a remote watch, which calls the group's replicas every 100 ms.
Those searches had run 28 at a time. Now they all ended at once, and 896 watches polled.

**Fix.** The position is read again, and so rejoins the one search of its group. The node used 11% in one run.

**Cost.** One local read for each such position every 5 s.

**Test.** `TestRetryOfAForwardedTailHoldsNoForwardedReadWithoutALeader`. It had required the remote watch, and now requires a second read and no watch.
