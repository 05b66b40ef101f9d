# Payers that use over 85% of a throttled disk are refused after a few stalls

**Found by** a model that tested real processes.

**Symptom.** 1,000 payers with a Zipf skew of 1 write 8 KB records, alone, under `scripts/throttled-bench -b 30M`. With `--admission none`, or at 2c5a5ba7, none is refused at 25.5 MB/s.

| An overload starts with | 25.5 MB/s: refused in 20 s | 26.7 MB/s | `flood-ramp.yaml`, p99 in ms |
|---|---|---|---|
| Any evenly spaced stalls | 1,959; 2,795 | 4,787 | 21; 23; 29 |
| Never | 0 | 0 | 256 |
| Also 95% of the limit | 0 | 3,192; 4,035; 4,218 | 20; 28 |
| That, and stalls of 20 ms | | 0; 6,491 | 21 |
| 90% of the limit, and stalls of 30 ms | | 0; 9 | 21 |
| 90 or 95% of the limit, and stalls of 40 ms | 0 | 0; 0; 4,120 | 26; 31 |

The host had a load average of 70 to 100, and several runs shared six cores.

**Cause.** An overload holds the shares to the budget, which is 85% of the limit, whatever has caused the stalls. The busiest tenants lose their shares, and their backlog gets only the grant.
With a measured limit, that ends when the budget has grown, after about 12 s. A declared limit does not grow.

The same follows a [brief loss of bandwidth](../disk-calibration.md#a-test-by-another-model) that leaves the payers over 85% of the disk.

**Fix.** An overload starts only while bytes arrive at the WAL faster than the limit, so the queue cannot drain by itself. A stall does not change that rate. The stalls must reach the latency target, which replaces the tuned 30 ms.
[The journal](../shares-on-throttled-disks.md) has the loss of bandwidth.

**Test.** `TestStallsOfAnotherCauseStartNoOverloadNearTheLimit`. On a quieter host, real processes at 26.7 MB/s refused nothing before the fix or after it, also with pauses of 50 ms. So only the model shows the fix.
