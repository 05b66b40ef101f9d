# Slow bulk appends took each other's memory

**Found by** a model that tested the fix in [slow-import-blocks-other-tenants.md](slow-import-blocks-other-tenants.md), which caused it. It was not released.

**Symptom.** Six tenants sent HTTP appends of 16 MB at 3 MB/s each to a node with 1 GiB. In 40 s they stored 1 or 2, against 14 with 77f9a9b.
At 256 MiB, two tenants with 8 MB stored none. Most clients saw a reset connection instead of `THROTTLED`.

**Cause.** Every slow append yielded its reservation to a waiting one, which was slow too. Each then lacked the memory to finish, or was evicted after 5 s.
The eviction ended the reading of the body, so the socket was closed with unread data.

**Fix.** The oldest bulk appends that progress, and will arrive within a minute, keep their reservations in up to half of the pool. The other half has room for the largest append at 1 GiB.
An append above half of the pool keeps it once after each eviction of its tenant. An evicted append that still sends is refused at its next piece, and the rest of its body is discarded.

**Tests.** `TestOldestSlowImportKeepsItsMemoryWhileItProgresses`, `TestImportAboveHalfOfThePoolIsExemptOnceAfterItsEviction`, `TestEvictedImportThatProgressesEndsWithoutAnInterruption`.

**Cost.** The two loads store 8 and 5 appends, so slow imports that fill the pool get about half of their former throughput.
Below 1 GiB, the retry of an evicted append can make another tenant's unary or HTTP bulk append wait, or get `THROTTLED`, until it has arrived: the pool cannot hold both.
