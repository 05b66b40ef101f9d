# Streams

[docs/streams.md](../docs/streams.md) has the behavior, and [the key index's format](../docs/formats/key-index.md#streams) the entries.

## The design

The names and first versions are an [extension of the envelope](log-descriptor.md#extensions-of-the-envelope), so the log alone determines the index.
The index is the key index, under a second ID for each log. It has one immutable entry for each version, whose first offset is that of its append, like a key's.
That choice was made for the hard paths:

| Path | What it needed |
|---|---|
| Snapshot, move, archive, restore | `Export` continues into the second ID. `ExportBatch` leaves such logs to `Export` |
| Recovery | Nothing. `DiscardKeysFrom` removes the versions at lost offsets, and the current version is then the last that remains |
| Erasure | `Drop` covers both IDs. The index has only keyed hashes |
| Hash collisions | Nothing: the 128-bit keyed hash of keys. The cache compares 108 bits of it |
| Trim of a stream's newest record | Nothing until its entry expires. Then floors, below |

No entry says which version is current. An exponential search finds it, in which the filters answer all probes but the last. An expected version is its first guess.

Rejected:

- One mutable entry for each stream. Keys are copied ahead of records, so after a recovery from an unfinished copy it could name a lost record, and its earlier value would be gone. `ReadStream` would also need back pointers in the records, so a forward read would start at the newest one.
- Entries that never expire. They leak with retention, and the archive could never delete or redact a segment.
- The log's own ID. Random hashes would widen the prefix ranges that make time-ordered keys free, and both would share a horizon.
- Adjacent hashes for consecutive versions. A long stream would fill one block of a run, and break its interpolation search.
- A lock for each stream. Appends to a hot stream would take one commit each. They share a *pin* with the proposed version instead.

## Floors

Version entries expire with the keys of trimmed records. Before that, the leader lists the streams that would lose an entry, and commits a floor for each (`RenewStreams`). A floor is stored like a fence, so copies and uploads
select it by its commit time, and `Progress.Covers` sees it. Floors expire too, and each renewal rewrites those that would. So an idle stream costs a floor and its backup for each key retention, and the archive can still delete old segments.

## The expiry limit

At first the key horizon waited for the floors, and both the index and the archive expired by it. A model that had not written streams found two defects of that coupling:

- A recovery from an unfinished copy raises the key horizon by an estimate, so that forgotten keys get `KEY_EXPIRED`. The archive then skipped segments whose entries had no floors, and a restore gave a stream version 1 instead of 32.
  Two scripts failed to show this: the recovered log exports its index again, and a segment is needed if it or an earlier one has a recent floor. The third has the bucket down since before the first renewal.
- `max_key_age` did not expire the keys of retained records, although it promises to.

Now keys expire as in any log. `Log.ExpiryLimit` bounds the expiry of stream entries and the archive's deletions, and only a leader raises it, once a segment has the floors.
The limit survives a recovery, where the earlier design reset the index's horizon. That needed two more changes, each of whose scripts repeats a version without it:

| Case | Change | Test |
|---|---|---|
| A survivor with an uncommitted append omits the archive's later fences, and floors are stored like fences | Floors are exempt, because they hide no key | `TestRecoveryWithAnUncommittedAppendAdoptsTheArchivedStreamFloors` |
| That append is older than the archive's horizons, so it would be retained without its key and versions | The log is replaced by the chain, if the chain has all appends up to a later commit time | `TestRecoveryDiscardsAnUncommittedAppendThatTheHorizonsHavePassed` |

Rejected: a recovery that raises only the date of the key horizon, which the leader would correct as misdated; and one that writes floors itself, which leaves `max_key_age` broken.
[A floor of lost records](bugs/recovery-keeps-floor-of-lost-records.md) is fixed.

## Overload

A recovery seed without filters collapsed: 9 appends in 50 s. A search needs several lookups then, and each queued anew, so all searches expired halfway. Now only the first lookup queues, and it may wait for half of the append's remaining time.

## Planted defects

Each row changes one line. The simulator ran seeds 1 to 100, of which 40 have streams. `fairlog check` ran for 20 s.

| Defect | Failed seeds | Script | Violations of `streams` in `fairlog check` |
|---|---|---|---|
| Only the first expected version is checked | 37 | | 692 |
| The cache outlives its leadership | 12 | | 19,397 |
| `Export` omits streams | 29 | | 3,251 |
| A read trusts the cache for a pinned stream | 16 | | 13 |
| `ExportBatch` omits streams | 25 | | Not run |
| The search trusts a filter | 23 | | Not run |
| A recovery does not index the streams of archived appends | Not run | `TestStreamsMatchTheSurvivingRecordsAfterRandomRecoveries` | Not run |
| `DiscardKeysFrom` skips streams | 0 | `TestRecoveryDiscardsTheStreamVersionsOfLostRecords` | Not run |
| A renewal stores no floors | 0 | `TestStreamVersionsOutlastTheirRecordsAndKeys` | Not run |
| The key horizon does not wait for the archive | 0 | `TestStreamEntriesExpireOnlyOnceTheArchiveHasTheirFloors` | Not run |
| A recovery does not index the streams of copied appends | 0 | None fails. A copy has brought their entries before them | Not run |

The script for `DiscardKeysFrom` was written, and the one for the horizon lengthened, after their defects had passed. Floors are covered only by scripts and unit tests.

## Speed

`workloads/streams.yaml --variant saturated` on 8 cores and tmpfs, against 222,000 to 228,000/s without streams. One event loop is the limit, and it mostly waits for memory.

| Step | Appends/s |
|---|---|
| First version: a map of pins, and one bucket in the cache | 95,000 |
| A hash table of pins, and prefetches for each batch | 123,000 |
| A second bucket. The cache had lost 7% of its entries while it grew, and a miss costs the loop about 14 µs | 147,000, 134,000 |
| The probable version is cached at the pin, so the unpin need not touch the cache. The generator prefetches its own versions | 167,000, 166,000, 152,000 |

Not tried: huge pages for the cache, and hashing the names for the index before the loop. [Followers now fill the cache too](bugs/cold-stream-cache-misses-latency.md), which has replaced the last step.

Payments without streams ran in a closed loop of 2,700 tenants (`three-nodes.yaml`), on the same cores, with one generator binary. The runs alternated, and lasted 12 s.

| Nodes | Appends/s | CPU for each, µs |
|---|---|---|
| The parent of the first commit of streams | 210,000, 232,000, 242,000 | 22.7, 21.5, 20.5 |
| That, with streams | 204,000, 233,000, 246,000 | 23.2, 21.5, 20.4 |
| 97e72d84 | 250,000, 224,000, 272,000 | 20.7, 21.6, 19.0 |

The first runs of the first two rows had up to 13% and 7% of steal time. The higher mean of 97e72d84 was not traced.
