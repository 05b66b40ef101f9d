# An overload by established tenants is throttled late on a noisy path (fixed in part)

**Found by** the model that wrote [the rules for noisy paths](../noisy-paths.md), whose cost it is.

**Symptom.** In the admission model, the disks stall for 150 ms and then deliver three quarters of an established load. Payments within their guaranteed rates take up to 2 s, and some are refused, for about 10 s.
Without those rules they had at most one refusal. Afterwards the busiest tenants are throttled as before.
Two hundred floods that grow past the disks in 25 s, beside a stall of 50 ms every 3 s, gave up to 1 s for 7 s, against 96 ms.

**On processes,** 24 tenants grew to 1.5 times modelled disks of 100 MB/s in 35 s, and all disks stalled for 100 ms every 5 s. The payments' p99 reached 418 ms, and was then 20 to 70 ms between the stalls until the run ended.
It was about 13 ms without stalls, or with those of one disk. Each is one run.

**Cause.** For its first seconds, that looks like a machine that has lost half of its speed for 3 s, on which throttling refuses payers that `--admission none` serves.

**Tried.** A byte window in place of the limit on the lag oscillated as much. Ending the noise ten times as fast under a long queue refused payers alone at four of five seeds.

## A second attempt

A trace showed that the noise ended after 3.5 s. The other 7 s had two causes that do not depend on it.

1. **The in-share rate was eight times too high.** The flushes of a long queue are over 100 ms apart. Each gap counted as an outage, whose time the rate omits, so a leader that committed 50 MB/s measured up to 405.
   A gap now counts only beyond the delay of the last commit.
2. **Each backlog got the same fraction of its share.** At under a half, a payer's small backlog never drained. While the shares are overdue on a path that is not noisy, a backlog now gets at most 8 times its guaranteed rate ahead of the fair queue.

200 established tenants write 200 MB/s in the model. The cells have the time until the payments' p99 stays under the limit, and their refusals, at eight new seeds:

| The disks | Limit, ms | Before | The second change | Both |
|---|---|---|---|---|
| Stall for 150 ms, and then deliver 150 MB/s | 20 before, then 40 | 8 to 11.5 s; up to 2,031 | 6 to 9.5 s; up to 664 | 5 to 8.5 s; up to 553 |
| Fall to 100 MB/s | 20 | 1 to 10.5 s; up to 572 | 1 to 4 s; none | Not measured |
| The same, flagged slow | 20 | 1.5 to 8.5 s; up to 8,989 | 1 to 5 s; none | Not measured |

Payers alone beside a node that slows down had the same refusals as before at ten new seeds, and a p99 within 6%.

| Not kept | Result |
|---|---|
| Those gaps are no outage for the tenants either | 686 refusals at one of those ten seeds, against none |
| The lag holds only tenants above 8 times their guaranteed rates | No payment refused here, but 2,722 with two slow replicas. With only the guaranteed rates exempt, nothing gained |
| A queue that grows at every replica ends the noise | Recovery in 3 s, but 309 refusals when one node slows down |

**What remains.** The first 4 s still have delays of up to 1.5 s, and a few hundred refusals at most seeds. A volume with a known limit [ends the noise sooner](established-shares-keep-a-degraded-disk-full.md).

**Tests.** `TestQueueOfAnOverloadDoesNotOutlastTheNoiseOfAStall` fails without the first change, and `TestSmallBacklogsDrainFirstWhenTheSharesExceedSlowDisks` without the second.

**Expected to fail.** `TestOverloadByEstablishedTenantsEndsOnANoisyPath`, which requires the recovery.
