# A calibration takes periodic pauses of the process for a limit of the disk

**Open.** Found by the [independent check](../independent-check-format-4.md).

A node was stopped with SIGSTOP for the end of each 100 ms during its first 12 s, as a CPU quota does. Its ext4 was on a loop device in memory, without a limit.

| Running, of each 100 ms | Measured budget in two runs, operations per second |
|---|---|
| 5 ms | None; 736 |
| 20 ms | None; 4,829 |
| 50 ms | 4,102; 12,588 |

**Cause.** A calibration times its writes with the process's clock. A pause within a write is a stall, and a quota's pauses end at even intervals, like those of a token bucket.

**Effect.** By the [budget's rules](../../docs/storage.md#measured-limits), flushes are up to 4 ms apart and background I/O is slower, until a budget in full use has grown. Neither was measured, nor was a real cgroup quota tried.

**No test.** The scheduler sees only the times of the writes, which are those of a throttled disk. A fix needs another input, such as the cgroup's count of throttled periods.
