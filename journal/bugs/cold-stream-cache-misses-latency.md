# A leader of millions of uncached streams is limited by its disk

Each stream that is not cached costs a disk lookup, and one tenant has at most 16 of those in flight.
`fairlog bench workloads/streams.yaml --variant new-leader` then needs about 30,000 lookups a second, and a virtual disk that three nodes share did 22,000.

**Fixed for a change of leader.** At first only the leader cached versions. Now every replica stores them as it applies them, which has also removed the leader's speculative write at the pin.
The entries belong to one `Log` object, so a snapshot or a recovery invalidates them. All runs had 8 cores, beside heavy load on the other 24.

| | Only the leader caches | Every replica caches |
|---|---|---|
| `new-leader`, one virtual disk | 11,200/s with 14% refused; 12,800/s with a p99 of 8.8 s | 15,000/s with a p99 of 8.9 ms; the same with 3.8 ms |
| `saturated`, tmpfs, `--admission none`; 228,000/s without streams | 149,000/s | 143,000/s |
| The same with admission; 168,000/s without streams | 63,000/s | 53,000/s; 61,000/s with the later admission |
| A follower's peak RSS in that run | 0.28 GiB | 0.53 GiB |

Each figure is one run. Why admission limits the appends with streams more was not traced: the leader's loop was 42% busy.

The logs that a node follows share the cache with those that it leads. An applied version therefore enters as the oldest entry of its bucket, except for one in 16.
In `TestOfferedVersionsReplaceFewEntriesThatAreRead`, plain LRU misses 43% of the leader's reads, and this policy 7%.

**Open.** A replica that has restarted or installed a snapshot, and the target of a move, start with an empty cache. Not tried:

- A higher limit of lookups. It would put more of one tenant's reads ahead of the WAL's writes.
- Filling the cache from the runs in the background, or while a move applies its appends.

**Test.** `TestRestartedLeaderHasCachedTheVersionsOfStreams` is expected to fail. It counts the lookups on disk, and does not measure their latency.
