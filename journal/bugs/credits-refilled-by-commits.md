# Credits were refilled by commits

Found by a model that listed the promises. The design requires credits that refill from flush and replication progress. Since [the windows followed the commit delay](../pacing.md),
the leader released credit when it applied an entry, and a replica's flushes mattered only while it lagged by 40 to 200 ms. A healthy third disk could be sent 480 MiB in 30 ms of simulated time without flushing any.

**Fix.** The replicas' progress reports release the windows and give the delay samples, at the index that a majority has flushed. Each healthy disk also has a credit of 8 MiB beyond that index, which only its own flushes refill.
The same credit bounds what the leader has not yet applied, which the windows did before. An applied entry still releases whatever no report has: a follower that catches up sends none, and a joint configuration has other majorities.

A window for each disk, as in cd4b575, was not restored: [pacing.md](../pacing.md) and [shares.md](../shares.md) record how it failed.

**Tests.** `TestFlushesOfAMajorityRefillTheWindowWithoutACommit`, `TestOnlyItsOwnFlushesRefillAHealthyDisksCredit`.

**Cost.** When a disk stalls, floods and imports above 200 MB/s pause a little sooner than 40 ms, until it is flagged slow or 200 ms behind.
