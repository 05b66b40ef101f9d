# A throttled volume misses the latency target until its limits are measured

**Open.** A calibration saturates the disk. If all disks of a group start or slow down together, the payments have a p99 of 70 to 300 ms for about 1.5 s. The status then reports `latency_target_missed`. One such disk is hidden by the other two.
Without direct I/O a calibration sees no stall, and a leader of c141ecf ignores the grants. Floods then have the effect that they had in that release: 46 to 76 ms.

**Cause.** Such a volume shows its limit only by a stall.

**Attempts.** [The measurement](../disk-calibration.md) has the alternatives.

**Tests.** `TestPaymentsStayFastDuringTheFirstCalibrationOfABucket` is expected to fail, with a p99 of 98 ms in the first 2 s of one modelled disk. On real processes, the first second of `isolation.yaml` under `scripts/throttled-bench`, and the two seconds that its variant `degraded-disk` skips.

**Longer refills.** The 1.5 s are for a bucket that is refilled every 100 ms. The first calibration ends at a stall of over 250 ms. The next needs seven stalls to start, and seven for each limit.
With refills of 1 s and 3,000 IOPS, 1,500 payments a second had a p99 of 200 to 720 ms for 37 s after three nodes had started. The scheduler's model gives 12 s at 300 ms, 18 s at 500 ms and 33 s at 1 s.
