# A slow bucket throttled new payers beside floods (fixed in part)

**Found by** a model that wrote none of the code, in a test of d7f3e410 on processes. No release had the part that is fixed.

**Problem.** Floods and imports got their least window once an upload had waited for an `--archive-interval`, however much space was free.
Beside floods, a share grows only to the fair rate, and that follows the floods' window. So a tenant whose rate rose meanwhile was throttled like a flood.

Three nodes with four shards had modelled disks of 100 MB/s, a round trip of 2 ms, an interval of 2 s, and over 100 GB free. They took 8,000 payments a second, 12 floods and 6 imports.
From 12 s on, a mock of S3 stored each object at 100 KB/s. From 20 to 40 s, three new payers wrote 1 MB/s each. Each row is one run on seven shared cores:

| Build | New payers: refused of about 60,000; p99, ms | Floods, MB/s | Imports, MB/s | All writes, MB/s |
|---|---|---|---|---|
| 499da648 | 35,215; infinite | 5 | 47 | 60 |
| Without the rule | 0; 22 | 33 | 21 | 65 |

The established payers had no refusal and a p99 of 22 ms in both. In a longer run with payers of 2 MB/s, a stall and a kill, 499da648 refused 66,479 appends and 858226d1 none.

The rule hardly slowed the backlog either: the least window of imports is one chunk for each shard's round trip, so they took what the floods gave up.

**Fix.** The wait of an upload no longer counts. The archive is behind only once its backlog takes an eighth of the free space.
No run on processes had shown [a gain of that rule alone](floods-starve-archive-and-sorting.md#the-archives-lag-on-processes). In the simulator, on a long path with one shard, it kept a backlog's growth at 5.5 instead of about 28 MB/s. That is lost.

A starved catch-up, a late compaction and a backlog that fills the disk still lowered the fair rate in the same way. While floods give way to those, a tenant whose queue has been empty within a second now has 8 times its weight in the fair queue.
The floods' total is unchanged, so the background work loses nothing. In the model, a new payer of 1.3 MB/s beside 30 floods gets all of it, with a p99 under 20 ms. It has not run on processes.

**Wrong guess:** that the weight could apply whenever floods give way, also to slow disks. A surge flags those, and `overload.yaml` at a fifth of its load and disks then had a p99 of 90 to 160 ms in the surge's first 4 s, and 35 to 55 in the next 5.
It has 95 to 114 and 28 to 36 now, and had 84 to 115 and 31 to 34 before the weight. Those are three or four runs each, on four shared cores.

**Cost.** Meanwhile, closed loops so shallow that their queues drain gain on deep ones.

**Open.** A payer that needs over 8 times a flood's lowered rate is still throttled, and so is any new payer while floods pause for a catch-up.

**Tests.** `TestArchiveSlowsImportsOnlyIfItsBacklogFillsTheDisk` fails with the rule, and `TestNewPayerBesideFloodsKeepsItsRateWhileBackgroundWorkIsStarved` without the weight.
`TestNewPayerBesideFloodsKeepsItsRateWhileThosePause` is expected to fail.
