# A disk that slowed down gradually was never flagged

**Found by** a model that tested isolation.

**Symptom.** A disk whose fsync rose to 150 ms in small steps raised no `slow_disk`.

**Cause.** A flush was slow only above five times the baseline, which followed the unflagged flushes without a bound.

**Fix.** Once the baseline has reached the latency target, every flush above the target is slow, as after a single step. A cap on the baseline was
rejected, because it leaves a range above the target that is never flagged.

**Test.** `TestDiskThatSlowsDownGraduallyIsSlowAboveTheTargetAndRecovers`.

**Cost.** Such a disk now also gets the limits of a slow one.
