# A recovery lost the fences of segments that add no append

**Found by** a model that tested recovery on real processes.

**Symptom.** A key was resolved as `NOT_STORED`, and its fence was archived. After a recovery, its delayed append was stored.

**Cause.** The recovery ignored a chain without later appends, a later trim or a later key horizon. The packs with the fence had been deleted.

**Fix.** If the survivor has all of the chain's appends, the recovery reads the key blocks of the segments that it has missed, and takes their trim and key horizon. The log keeps its own chain, and uploads the rest again.

**Rejected.** Adopting such a chain. That evicts the survivor's appends, and makes more recoveries [depend on them being readable](damaged-segment-blocks-recovery.md).

**Test.** `TestRecoveryKeepsTheFenceOfASegmentWithoutLaterAppends`.

**Cost.** The recovery also waits for the manifests and key blocks of those segments.
