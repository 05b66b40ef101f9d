# A group with very many tenants could not be refilled

**Found by** a model that tested the limits of storage and replication.

**Symptom.** 100,000 tenants of one group appended between 15 restarts of the cluster. A wiped node then did not refill, the leader logged
`dropped an oversized frame` every second, and the next node failure stopped the group. Without any restart, a refill over a link of 2.5 MB/s received 374 MB in 150 s and did not end.

**Cause.** A snapshot's offer carried the group's whole state. That has about 55 bytes for each log, and over 330 once its timeline has 16 spans.
The offer was one frame of at most 32 MiB. It was also repeated every second without pacing, on the connection of the copy's fetches.
The receiver wrote the snapshot as one WAL record, which cannot exceed a segment of 32 MiB either.

**Fix.** From format version 3, an offer omits a state above 1 KiB. The receiver fetches it in paced parts, unless it already has that snapshot or is copying one,
and then handles the whole offer as a delayed message of the same boot and term. A snapshot above 256 KiB is split over several WAL records, of which only the last takes effect.

**Cost.** One more round trip for such a snapshot, a peer method and two kinds of WAL record. Offers stay whole until the upgrade has finished.

**Tests.** `TestSnapshotOfferDoesNotGrowWithTheTenantCount` and `TestSnapshotAboveASegmentIsWrittenInPartsAndReplayedAtomically`.
