# A tail fell behind for good once commits took over 100 ms

Found by a model in [a run on 12 machines](../time-breakdown.md#fourth-table-with-tls-and-a-client-for-each-tenant-at-795034bf). The tail's rate fell to 38% of the appends' at a generator that was half idle, and retention overtook it.
The nodes read 2.7 bytes from disk for each byte that they stored, which delayed the payments further.

**Cause.** A leader serves a tail without a read barrier only for 100 ms after the proposal of a committed entry, so that a replaced leader serves no deleted tenant. Slower commits end all subscriptions.

1. Each position then waited for a barrier of its own, and held one of its stream's eight workers meanwhile. A stream served eight tenants in each round trip.
2. That took longer than the 16 MiB of the WAL's cache last if all appends expire soon. Each append then cost a disk operation.
3. A tenant got at most one page of 1 MiB in each round trip, and the busiest wrote more.

**Fix.** Each is removed, and the guarantee stays: a page still follows a confirmation that started after its read did.

1. A read starts when its position is queued, and needs no barrier if a proposal or another barrier has started and been confirmed since. A barrier also renews the 100 ms.
2. A tenant's read of the WAL's files extends the cache for 10 s, within the limit that it has for sorts.
3. A position's next 16 MiB count as one read, which is the largest page of a `Read`.

Three nodes on modelled disks share 4 cores with the generator, 110 ms apart and without admission. 675 tenants with a Zipf exponent of 0.9 append 20,000 records of 3 KB a second, retain them for 10 s, and are tailed by 4 clients.

| Build | The tail: records/s | p50, ms | p99, ms | Bytes read for each byte stored |
|---|---|---|---|---|
| 795034bf | 3,552, 3,788, 3,807 | 8,651, 8,454, 8,290 | Trimmed | 0.85, 0.91, 0.93 |
| Only 2 | 10,022 | 864 | Trimmed | 0.16 |
| 1 and 3 | 19,026 | 297 | 9,962 | 3.28 |
| 1 and 2 | 19,646 | 234 | 4,489 | 0.07 |
| **All,** alternating with the first row | All | 227, 227, 229 | 395, 397, 399 | 0.01 |

The limit is two round trips: the commit and one barrier. With two zones' fsyncs at 110 and 150 ms instead of the distance, the p99 fell from 4,882 to 216 ms, in one run each.

**Cost.** Up to 3/8 of the caches' memory while readers lag. The peak RSS was 638 MiB instead of 415.

**Not built.** Holding a subscription's deliveries until a barrier ends. It saves a read for each tenant and round trip, but is a second path for backlogs.
A forwarded read still has its own barrier, because the request has no field for its wait.

**Tests.** `TestReadSharesAConfirmationThatStartedWhileItWasQueued`, `TestBarrierLetsTailsProceedBesideSlowCommits`, `TestTailReportsHowLongEachPositionWasQueued` and `TestExpiringAppendsStayCachedWhileAReaderLags`.
The simulator's tails now also queue their reads, and `TestReplacedLeaderGivesNoStaleAnswer` fails if such a read is never confirmed. Only the runs above show the third change.
