# Established shares keep a throttled disk full after it has fallen far below them

**Open.** 30 tenants write 48 MB/s of 16 KB records beside 3,000 payments a second, under `scripts/throttled-bench -b 80M`. Then every disk falls to 32 MB/s.
The payments had a p99 of 280 to 900 ms in each of the next 20 s, and none was refused. That was the same in two runs of 858226d1 and two of 13a94a1d.

**Cause.** A trace showed three parts.

1. Every flush is long, so none counts as a stall, which must take four times as long as the flush before it. The limit was lowered only after 7 s, and no overload started.
2. All disks are flagged slow, so the fair rate does not fall and bounds no share.
3. The slow commits count as an interruption, which extends the retained shares without end.

**Attempt.** No outage counts for 5 s after a queue of the shares: 280 to 450 ms, and the backlogs of real outages were refused in the model.

**Not tried.** An overload whenever a slow disk's WAL is above its budget without floods.

**Expected to fail.** `TestDiskThatFallsFarBelowThePaymentsIsOverloaded` shows the first part.
