# A new leader of millions of streams is limited by its disk

Only the leader caches versions, so its successor starts without any. Each stream that it has not seen costs a disk lookup, and one tenant has at most 16 of those in flight.

`fairlog bench workloads/streams.yaml --variant new-leader` needs about 30,000 lookups a second. On tmpfs its p99 is 6.4 ms. On a virtual disk that three nodes share, the leader did 22,000,
stored 11,200 of the 15,000 appends a second, and refused 14% after their retries. No answer was wrong. It had not recovered when the run ended, 29 s after the change.
A transfer of the leadership and a move start with an empty cache too. Skewed traffic refills it sooner, which was not measured.

Not tried:

- A higher limit of lookups. It would put more of one tenant's reads ahead of the WAL's writes.
- Lower bounds, which followers cache as they apply, or a new leader reads from its runs. With one, the filters alone prove that the next version is absent, unless the stream has a floor. Only `Drop` and `DiscardKeysFrom` would invalidate them.
