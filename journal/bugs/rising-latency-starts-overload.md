# A gradually rising flush latency started an overload

**Found by** a model that tested [the detection of growing queues](established-shares-keep-a-degraded-disk-full.md), which caused it. No release has it.

**Symptom.** 500 payers wrote 20 MB/s to disks that were declared at 125 MB/s. An `fsync_delay` rose to 280 ms in five steps over 1.7 s, and ended 1.3 s later.

| Delayed disks | 53940893 | With the bug | Fixed |
|---|---|---|---|
| One zone's: the worst p99 of a second | 52 ms | 660 and 870 ms, from 2 s after the fault's end | 84 and 68 ms, on a busy machine |
| All: payments refused | 0 | 108 | 0 |

**Cause.** Any three rises of the flush time counted as a queue, so the payers' own rate became the disk's limit. The overload then lasted until that limit had grown again, for about 5 s.
A disk that is flagged slow limits nobody, so with one zone the payers waited only once the flag had cleared.

**Fix.** The flush time must rise by 200 ms a second, at which the disk stores four fifths of what arrives. An overload also ends once the WAL exceeds the limit by a tenth, and no flush of the last 0.5 s has missed the latency target.

**Cost.** A queue that grows more slowly waits for a calibration again. When disks fell from 80 to 32 MB/s under 51 MB/s, the payments still recovered in 2 to 3 s, in two runs.

**What remains.** A latency that rises faster looks exactly like a queue, and still starts an overload.

**Tests.** `TestGraduallyRisingLatencyStartsNoOverload` and `TestOverloadEndsOnceTheDiskStoresMoreThanItsLoweredLimit` each fail without the fix.
