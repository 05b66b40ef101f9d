# A staged chunk pinned the whole WAL during a catch-up

**Found by** a model that tested limits.

**Symptom.** A node that was killed during an import reclaimed no WAL while it awaited that group's snapshot. Other groups filled its disk, which stopped the
snapshot for good.

**Cause.** No segment from the oldest staged chunk on is reclaimed, and only an applied entry or an installed snapshot releases a chunk.

**Fix.** Old chunks are copied to the WAL's end (`logcopy/staged_chunks.go`), as a snapshot's chunks are, so the format is unchanged. This covers any replica
that applies nothing, and slow uploads. Dropping the chunks when a snapshot is offered would be wrong, because the replica can return to a replay. Retaining
only their segments would not help against many slow uploads, which touch all segments.

The copies wait on a congested disk. [Paced floods](../admission.md) do not congest it, so that design needs them to wait while floods or imports do, as in 101c123d.
Waiting on every disk with free space was tried, and breaks the bound of the test below.
A second model ran that test beside two importing writers: the chunks pinned 65 MB instead of at most 5, and 70 KB within 3 s of the imports' end. An import that waited only for its `limit_rate` postponed nothing.
By reading, pinned segments also hold up an erasure, and the copies do not start for one. That matters only if a replica applies nothing for hours.

**Tests.** `TestStagedChunksDoNotPinTheWAL`, which also publishes the moved chunks after a crash.

**Cost.** Up to about half of the WAL's writes again while very slow uploads run, and twice that while space is low.
