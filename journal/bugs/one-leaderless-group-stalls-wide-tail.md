# One group without a leader stalled a forwarded Tail of over 16 groups

**Found by** a model that tested forwarding. Of 200 new streams of 32 available groups and one without a quorum, 10 waited 5 s.

**Cause.** Available groups also occupy the [16 group workers](tail-with-deadline-stalls-on-one-group.md) for a moment. The next position then ran on the stream's own worker, which dispatches all others.

**Fix.** Its queue waits for a worker, and the workers rotate through the waiting queues. None of 200 streams waited.

**Test.** `TestOneGroupWithoutALeaderDelaysNoneOfMoreGroupsThanWorkers`. `TestRetriesOfOneGroupDelayNoOtherGroup` required the refusal of the 17th group, which was the cause. It now checks the limit of 16 workers directly.

**Cost.** While reads at silent leaders occupy all 16 workers, the other forwarded reads wait for them. [Positions without a leader occupy none](tail-retries-exhaust-forwarded-reads.md).
