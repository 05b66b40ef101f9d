# One node's memory grew in the soak test (no leak was found)

**Found by** the model that ran [`soak.yaml` for 30 minutes](../many-tenants.md#soak), once.

**Symptom.** After 1,848 leader changes, one of three nodes had 498 MiB of resident memory instead of 358. The others grew by 2 and 6%.

**Cause.** Not traced. Each node's median varied by over 100 MiB between minutes, so it can be garbage instead of a leak.

**A second run** had the same faults at a period of 15 s instead of 60, for 520 s, with 1,616 leader changes and up to 11.5% steal time. Resident memory grew by factors of 1.13, 0.76 and 1.23.
Six heap profiles of each node, 80 s apart and after a collection, had these live MB:

| Node 1 | Node 2 | Node 3 |
|---|---|---|
| 83, 134, 143, 194, 109, 90 | 163, 138, 80, 106, 153, 131 | 94, 117, 110, 188, 161, 175 |

The goroutines stayed at 119 to 153. From the second profile to the last, no allocation site grew on all three nodes by 6 MB. The largest growth was 17 MB of key filters on node 3,
which grow with the stored keys. So a leak of over about 20 KB for each leader change is unlikely, and a smaller one is not excluded.
With faults 5 s apart, one group had an outage of 2,081 ms, where the workload allows 1,500. It was not traced.

**A third run** of 53940893 took 30 minutes, with 2,022 leader changes, three shards, a tail, and half of the disks' bandwidth, on three cores of a busy host. Resident memory grew by factors of 1.05, 1.03 and 1.08.
Between the means of four early and four late heap profiles, only the key filters grew by over 4 MB, by up to 10. The floods had 29 to 39 MB/s in each 90 s, without a trend.
Two checks failed: the payments' p99 was 20.6 ms, and the floods' last minute had 0.90 of their first. The host's load varied between the two, and that was not traced further.

**A third run** had a light load on 128 groups, so that a small leak would show. In 3,619 leader changes, the only allocation site that grew on all nodes was the offset index's page cache, by 5 to 10 MB of its 16 MiB.
The live heap stayed at about 35 MB while the resident memory varied between 157 and 278 MiB. The first run's growth would need 76 KB for each change.

**The probable cause** is garbage, and [the WAL's pages that awaited a collection](wal-pages-await-collection.md). Another model repeated the whole soak: after 2,022 leader changes, memory had grown by 3 to 8%.

**Tests.** The workload's `memory_growth` check.
