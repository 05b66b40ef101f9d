# A throttled volume misses the latency target until its limits are measured

**Open.** A calibration saturates the disk. If all disks of a group start or slow down together, the payments have a p99 of 70 to 300 ms for about 1.5 s. The status then reports `latency_target_missed`. One such disk is hidden by the other two.
Without direct I/O a calibration sees no stall, and a leader of c141ecf ignores the grants. Floods then have the effect that they had in that release: 46 to 76 ms.

**Cause.** Such a volume shows its limit only by a stall.

**Attempts.** [The measurement](../disk-calibration.md) has the alternatives.

**Tests.** `TestPaymentsStayFastDuringTheFirstCalibrationOfABucket` is expected to fail, with a p99 of 98 ms in the first 2 s of one modelled disk. On real processes, the first second of `isolation.yaml` under `scripts/throttled-bench`, and the two seconds that its variant `degraded-disk` skips.
