# A second recovery imported a fence that the first had omitted

**Found by** a model that tested recovery on real processes.

**Symptom.** `ResolveKey` answered `NOT_STORED` for a committed record, and the retry stored it twice.

**Cause.** [The omitted fence of a kept append](recovery-chain-fence-hides-kept-append.md) stays in its segment. A restore filters it by the epoch's `lost_fence_time`, but a recovery did so only in packs.

**Fix.** A recovery applies the same filter to segments.

**Test.** `TestSecondRecoveryOmitsAFenceThatTheFirstHasOmitted`.

**Cost.** A recovered log uploads its fences again. Until then, a second recovery without a replica can lose some: unlike [a restore](restore-after-recovery-loses-fence.md), it does not know the log's end when it reads them.
