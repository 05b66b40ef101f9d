# Flushes exceeded a measured limit of under 2,000 operations a second (fixed)

**Found by** a model that drained a node under load, on ext4 with a kernel limit of 1,000 IOPS and no declared limits.

**Symptom.** Payments of 7 MB/s ran alone. A drain of 40 MB did not end in 100 s, until the load did, and the archive uploaded nothing meanwhile. With `--disk-iops` it was normal.
On modelled buckets of 125 MB/s and 1,000 IOPS, 2,500 payments a second missed the latency target in every second.

**Cause.** A measured limit spaced flushes by at most 4 ms, because [a calibration can be too low](../disk-calibration.md). On new blocks that is 1,250 operations a second. So the flushes emptied the bucket,
and background work got only its sixteenth of the budget. The state sustained itself: without sorts and finished snapshots, no WAL segment was recycled.

**Fix.** Evenly spaced stalls at the measured limit of operations confirm it, and it then spaces flushes as a declared one does. Stalls do not count if the limit of bytes explains them, or if the disk has delivered
over 2.5 times the limit, which is the largest error of a flush's cost. A calibration that lowers the limit withdraws the confirmation.

One run each, on three cores of a busy host:

| | Before | Declared | Now |
|---|---|---|---|
| Modelled: the payments' p99, ms | 42.0 | 11.9 | 9.5; 40 and 71 while other tests shared the cores |
| Modelled: refill of 130 MB, s | 37.2 | 7.3 | 6.5 |
| Kernel limits: the drain, s | Over 100 | Not run | 29 |

**Cost.** None above 2,200 IOPS, where the spacing is under 4 ms anyway. Below that, flushes on new blocks are up to 8.8 ms apart at 1,000 IOPS, instead of stalling. A volume whose limit is raised keeps that spacing until its budget has grown.

**Tests.** `TestMeasuredLimitOfFewOperationsServesPaymentsAndJobsLikeADeclaredOne` fails without the fix, with a p99 of 28 to 63 ms and a tenth of the jobs' rate.
`TestStallsFarAboveTheMeasuredOperationsDoNotConfirmThem` fails without the factor of 2.5.

**Not fixed.** At 1,000 IOPS, floods and imports still take the p99 to 27 ms, and to 70 on a bucket that refills continuously, which gets no measured limit.
