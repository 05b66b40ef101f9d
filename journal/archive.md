# The archive

## Problem

At 75,000 appends/s a node stores 7.5 TB a day, so default retention could not last a week. There was no backup either: a copy of the data
directories is inconsistent between nodes, and an export loses the keys, so a retried payment was stored twice.

## What goes into one object

Uploads have a price (taken as $5 per million), most tenants are small, and a deleted tenant must be erasable. Computed for a lag of 15 s:

| Layout | Uploads/s, 30,000 tenants at 100 bytes/s | Objects in a year of such a tenant | Erasure |
|---|---|---|---|
| One object per tenant and interval | 2,000, or $26,000 a month | 2 million | Delete a prefix |
| One object per group and interval | 4 | 2 million | Rewrite the group's whole history |
| **Short-lived packs per group, and segments per tenant** | 17 | 8,760 | Delete a prefix, and let an hour of packs end |

Only the third was built. Reads never touch a pack, because replicas keep an append until it is in a segment.

**When a segment is due.** The first rule (f31f3ba) was the economic one: when size times age reaches 16 MiB times 15 s. It made large objects,
but nearly every byte was read from the disk and uploaded twice. On three machines with real disks at 75,000/s, a node uploaded 8.0 GB in 801 objects, and the lag grew
without bound, to 94 s after 3 minutes. With a fixed threshold of 1 MiB and paced starts (d79f61d) it uploaded 5.9 GB in 2,011 objects, and the lag stayed at 19 to 37 s.
That costs at most $5 per TB, a week of its storage. The S3 server also moved off the generator's machine between the two runs, so their p99 (100 to 200 ms in most seconds, then about 30;
about 16 without an archive) does not isolate the rule.

Small segments made reads wait for one manifest after another, so read-ahead now searches the next segments in parallel. With 30 ms added to each request,
one reader still gets 275 to 295 MB/s, against 300 without.

## Finding a record

| Option | Why not |
|---|---|
| A list of segments in the group's state | Grows with history, and is in every checkpoint and snapshot |
| Names sorted by offset, and a listing | Cannot tell a committed object from a discarded one after a recovery, and cannot search by time or byte |
| **Links in each manifest, thinned by powers of 16** | Chosen. The state has one name, and a search of 1,000 segments reads at most 4 manifests |

## Keys

Appends contain their keys, but fences and the keys of trimmed records exist only as keyed hashes. Keeping raw fences in the replicated state until their upload would have
needed a bound, and so a refusal during an outage of the bucket; it also misses everything from before the archive was turned on. Instead the archive has pages of
the key index, and a restored tenant keeps its first cluster's hash secret and tenant ID. That costs such a tenant a second hash of each key at the leader.

## Restore

The command reads the bucket and sends the appends through Raft, on the path of a tenant move. Letting the new cluster refer to the old objects would serve sooner, but it must read
every record anyway to rebuild the keys, and two clusters would own one object.

Restore speed on tmpfs, with 1 KB appends, on a shared 32-core host at a load average of 4 to 16. Each cell is one run, in MB/s of payload.

| Change, alone | One tenant, 1.2 GB | 750 tenants, 3.6 GB |
|---|---|---|
| Before | 152, 147 | 345, 368 |
| A stream receives while its last step commits; 8 tenants for each node instead of 4 | 196, 203 | 360, 388 |
| The same with `--admission none` | 203 | 411 |
| Bodies are copied off the event loop | 214 | 494 with `--admission none`; not comparable, because the engine had changed too |

The last change removed 1.0 s of each 7 s from the leader's loop, which had grown each entry by doubling. What remains is the engine's cost of 8 µs for each append and replica,
of which 45% is the kernel's, mostly for new pages. While other work kept all cores busy, the same builds gave 71 to 130 MB/s.

## The cost of uploads

Profiles of three nodes and the generator on one 8-core machine, at 75,000/s on tmpfs with a local age of 10 s. The machine is nearly saturated without an archive, which magnifies each cost.

| Step, one run each | p99, ms | Without an archive | Steal time | A node's allocation, MB/s |
|---|---|---|---|---|
| Before | 135 | | 14% | 254, on a real disk |
| Pooled buffers; uploads paced at three times the rate of appends; compaction waits until an eighth of a file is live | 60 | 15.4 | 4% | 170 |
| Key exports share checkpoints | 32 | 8.8 | 1% | 81, on 32 cores; 35 without an archive |

An upload had allocated 4.8 times its size. I expected that to be the whole cause, but the second profile was full of key lookups and index flushes: each log's first upload exported its keys, and
requested a checkpoint for that. Checkpoints ran back to back, and left hundreds of small key runs. A log that is created while the cluster has an archive now skips that export.
Of an upload's remaining CPU time, about half is the MD5 that S3 servers verify; compression is a fifth.

## Catch-up after an outage

15,000/s on three 4-core machines, one with a disk of 3,000 IOPS and 125 MiB/s. The bucket was stopped for 5 minutes. One run each.

| Build | Catch-up of each node, s | Typical p99 of a second meanwhile, ms |
|---|---|---|
| Learned disk rates; the bucket on the generator's machine | 70, 70, stalled at 5 MB/s | 100 |
| A window of disk operations (c3274fc) | 70, 80, over 90 | 30, against 13 before |
| Paced uploads; no pack for a log that has gathered a segment | 190 on each | 24, against 19 before |

The stalled node had skipped its sorts during the outage, when no upload ran: noise on its host had lowered the learned rate. So uploads had not starved the sorts, as I had assumed.
They did pay one disk operation for each unsorted append. Packs that were queued before the outage also uploaded the backlog first, and segments then uploaded it again.

| Tried with 3,000 tenants at 60,000/s, on one 8-core machine with one disk | Highest lag under load, s | p99, ms |
|---|---|---|
| Before | 32 | 52 |
| Uploads wait while compaction sorts their run (93b4610). Removed | 70 | 53 |
| Packs of a quarter of the size, so that 16 run at a time instead of 4 | 30 | 39 |

## Wrong guesses

- **That two segments with one sequence number are ordered.** A failed upload can have more appends while the committed one has more fences, or an older key horizon.
  A restore that chose one lost fences or asked for a deleted segment. The first 300 simulator seeds with an archive passed; about 1% of further ones did not. It now merges them.
- **That a full disk empties once the bucket returns.** Everything was uploaded and nothing was freed: each data file held a few appends of small tenants that were only in packs, and
  copying them out needed space. Low space now gives every log a segment. The test for that found a second deadlock: the export of keys waited for a checkpoint, which waited for space.
- **That a failed read is `UNAVAILABLE`.** Clients take that as a lost leader, and would reroute the whole group's appends.
- **That compaction needs no hint.** Logs are evicted at different times, so files became half empty and were rewritten seconds before they would have died:
  up to 9.2 bytes written per payload byte instead of 6.6, and a p99 of 11.2 to 12.4 ms instead of 6.8 to 7.1, with a local age of 10 s. Marking whole archived sections as expiring (b3a789f)
  changed nothing, probably because a merged table's sections reach beyond the archived offset. Counting their archived bytes lowers the writes of `TestCompactionWaitsForEviction`
  from 14.4 to 12.6 MB, and from 12.0 to 11.9 at the default age. It missed the appends that were about to be uploaded. A plain threshold of one eighth
  replaced it, and writes 12.1 MB.
- **That uploads should wait for sorts.** After an outage on a congested disk, the backlog's reads compete with sorting, and an unsorted run costs an upload one disk operation per append.
  Pausing uploads while two sorts were running made the catch-up slower, in one run each: 1.07 GB were pending after 80 s, against 0.53.
- **That `file://` is shared.** With a directory of its own on each node, one node's disk would have held the only copy. Eviction now waits until every replica's node has seen the archive.
- **That a survivor's applied state names its chain.** A copy skips evicted appends as it skips trimmed ones, so a recovery from an unfinished refill or move showed them as trimmed, or
  the whole log as empty. Storing the source's description with each skip would need three format changes, and misses the logs that the copy has not reached. The recovery reads the head from the bucket instead.
- **That packs outlive a recovery.** The lost members could replace them by a segment that the recovery then discards, and a restore failed at the gap. The survivor now uploads again from the end of its chain.
- **That only a busy disk skips sorts.** At 15,000/s on a fast disk, most were skipped even without an archive. Each frame in the last 128 KiB of a WAL segment got a buffer of its own,
  so a segment of 32 MiB took up to 69 MiB of the cache, and runs left it before their sort.
