# A recovery read a segment for every group at once

**Found by** a model that tested the fourth release at size, on real processes.

**Symptom.** With 64 groups and appends of 8 MB, the survivor used 416 to 530 MiB at `--memory-limit 256MiB`. In a cgroup it was killed at each start.

**Cause.** The salvages of all groups run concurrently, and nothing bounded their reads of the bucket.

**Fix.** One queue for all shards reserves three times a job's blocks from half of the archive's memory. Most jobs learn their size only from a manifest,
so each starts with a limit of 32 KiB, and is repeated with a higher one if it meets a larger block. Records keep their reservation until they are on the disk.

**Rejected.** A fixed number of salvages. It would have to be 1 or 2 for large appends, and a salvage of small tenants is bound by the bucket's latency.

**Cost.** A job with large blocks repeats its listing. Groups with appends of several megabytes read them one after the other.

**Test.** `TestRecoveryReadsOneLargeSegmentAtATime`.
