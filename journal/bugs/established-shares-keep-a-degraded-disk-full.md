# Established shares keep a throttled disk full after it has fallen far below them

**Fixed.** Found by a model. 30 tenants write 48 MB/s of 16 KB records beside 3,000 payments a second, under `scripts/throttled-bench -b 80M`. Then every disk falls to 32 MB/s.
The payments had a p99 of 280 to 900 ms in each of the next 20 s, and none was refused. That was the same in two runs of 858226d1 and two of 13a94a1d.

**Cause.** A trace showed three parts.

1. Every flush is long, so none counts as a stall, which must take four times as long as the flush before it. The limit was lowered only after 7 s, and no overload started.
2. All disks are flagged slow, so the fair rate does not fall and bounds no share.
3. The slow commits count as an interruption, which extends the retained shares without end.

**Attempt.** No outage counts for 5 s after a queue of the shares: 280 to 450 ms, and the backlogs of real outages were refused in the model.

A later trace showed that the leaders keep such a disk oscillating. They hold everything at a long lag, and the released backlog looks like a new stall, which renews the noise and inflates the shares to four times the tenants' rates.
An overload switches all of that off, so only its detection was missing.

**Fix.** On a disk with a known bandwidth, a longest flush time that rises three times in a row, to over 250 ms, starts an overload. What the disk has delivered meanwhile becomes its limit, without a calibration.

That workload ran on modelled token buckets, on four shared cores:

| Build | The payments' p99, ms | The 30 tenants, MB/s |
|---|---|---|
| Before, one run | 565 to 960 in each of 16 s | About 28 |
| Now, two runs | 480 to 660 for 2 s, then 7 to 20 for 8 s | 12 to 20 |

**Wrong guess:** that each flush is longer than the last. Up to four overlap and end together, so only their longest time rises. That version missed the overload for 9 s in one run.

**Cost.** The lowered limit is an estimate, and the busy tenants get about 60% of what the disk could store in the first seconds. Stalls that lengthen three times in a row can pass for a queue: in the disk's model that took stalls for half of the time, and a lower bound of a sixteenth instead of an eighth of the limit.
A disk that falls below an eighth of its limit, or below a quarter of its load, still waits for a calibration.

**Tests.** `TestDiskThatFallsFarBelowThePaymentsIsOverloaded` fails without the fix. `TestLongerLatencyAndLongStallsStartNoOverload` passes at 150 seeds.

**On a noisy path.** `noisy-step.yaml` ran on token buckets of 200 MB/s and four cores. Three traced runs started no overload, refused nothing, and had a p99 of 142 to 247 ms, against 248 and 299 before.
An untraced pair at a load average of 100 refused 284,261 payments, against 24,276 before. That run fell behind in the first second of its step, as [steps on busy processors](step-on-busy-processors-is-throttled.md) do, but this rule is not excluded as a cause.
