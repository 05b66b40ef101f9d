# A queue did not drain on a long path

**Found by** a model that tested admission. With zones 24 ms apart, an overload and two short fsync faults, the payments' median stayed at 140 to 180 ms instead of 35, in 4 of 9 runs.

**Cause,** as traced in the admission model. Slow flushes raised the baseline to 150 ms, and it outlasted them, so the windows grew to several MB. A probe takes at least twice the delay.
With that queue, probes filled most of their period, and every round trip began in one. Such round trips resize no window, so one stayed at 6 MB for 5 s.

**Fix.** If a probe period had under three resizes, and its mean delay is over 30 ms above the probe's and above the limit, both windows shrink in proportion, by at most half.

| Variant, over seeds 1 to 24 | Payments over 100 ms, 10 to 18 s after the faults: mean | Worst seed |
|---|---|---|
| Before | 4.5% | 53% |
| Lower the earlier probes' delays after a fast probe | 3.9% | 37% |
| Bound the allowance above a baseline of 40 ms | 2.2% | 32% |
| Shrink only after no resize, toward the baseline's limit | 2.3% | 18% |
| The fix | 0.7% | 13% |
| The fix without its two bounds, of 30 ms and a half | 0.3% | 3% |

The last variant would let one stall take the windows to their least size, and was not run against the other checks.

**Cost.** None was measured. The overload stores 70 instead of 69 MB/s, and the model's [other checks](admission-model-fails-at-other-seeds.md) fail 52 instead of 53 times over those seeds.

**Test.** `TestQueueOfGrownSharesDrainsOnALongPath`. Its seed 124 failed, with 13%, for a reason that was not traced.

**A second fix.** The shrinking stopped at a least size from the last resize, and its limit grew with a probe that the queue had raised. The least size now shrinks too, and the limit is at most 30 ms above the probe.
Seed 23 now passes, but seed 19 is just over 5%, so 2 of 48 seeds fail as before.

**No longer reproduced.** With the admission of format version 4, seeds 1 to 24 and 101 to 224 pass, so seed 124 is a normal case. Which change ended it was not traced, and the runs on real processes were not repeated.
