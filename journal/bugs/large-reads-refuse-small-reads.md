# Reads of large archived appends made a shard refuse other tenants' reads

**Found by** a model that tested [the budget of large downloads](archived-reads-exceed-memory-limit.md) on a real process. No release had the bug.

**How it showed.** With 16 shards and `--memory-limit 256MiB`, 32 tenants each read 16 MiB from a mock bucket of 30 MB/s for each request. Of 32 other tenants' small archived reads, directly after the first timeouts, 4 and 5 got `THROTTLED` at once. With the fix none did, in two runs.

**Cause.** A shard takes the bucket for silent if a read times out while no job ends. It counted only its own jobs, but its downloads now wait for those of the other shards.

**Fix.** The shards share the time at which the last job has ended.

**Cost.** One atomic store for each request of an archived read.

**Wrong guess.** The first runs refused nothing. Their small tenants had one append each, which had probably not left the disk. Later ones mostly missed the refusals, which last about a second.

**Test.** `TestReadThatTimesOutBehindAnotherShardsDownloadsRefusesNoOtherRead`.
