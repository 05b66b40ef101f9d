# Metadata above the frame limit prevented a refill

**Found by** a model that tested the resource limits. 100,000 deletions waited for a wiped node, which could not fetch the 35 MB of metadata that listed them.

**Cause.** The metadata was sent as one frame of at most 32 MiB, and pending erasures, epochs and deleted IDs have no bound.

**Fix.** Metadata above 16 MiB is sent in paced parts, as copied records are. Bounding the deletions instead would refuse them while a node is down,
and would not help a cluster that is already past the limit.

**Cost.** None below 16 MiB.

**Test.** `TestMetadataAboveTheFrameLimitIsSentInParts`.
