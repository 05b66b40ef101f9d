# Trimmed records stayed in the bucket while a later one was retained

**Found by** a model that tested the archive.

**Symptom.** 79 records whose keys had expired were still there after 1,500 intervals.

**Cause.** Only whole segments were deleted. One retained record keeps its segment, and one retained fence keeps all from its segment on.

**Fix.** The hourly expiry redacts the remaining segments: it overwrites the expired appends of each block with a skippable frame. The manifest and all positions stay, so cached manifests and links stay valid. Every block is verified before the upload, which is read back.

**Tests.** `TestExpiredAppendsLeaveASegmentThatRetainedOnesKeep`, `TestRedactionRemovesExactlyTheExpiredAppends`, `TestRedactionStoresNoDamagedDownload`.

**Cost.** Each tenant whose keys expire has one segment downloaded and uploaded [twice](redaction-overwrites-only-copy.md) each hour. Objects are no longer immutable. Earlier releases cannot read a redacted block.

**Rejected.** A replacement under a new name, which later heads would point to. A failed upload with the head's sequence number still links to the original, and a restore can choose it, so the original could be deleted only after two more segments.

## Packs from before a recovery

They can have the only copy of discarded records, so they were kept whole.

**Fix.** Once an hour, such a pack with expired appends is replaced by a copy with redacted blocks. A discarded append expires once the log starts above its offset and the key horizon has passed it.

**Tests.** `TestExpiredAppendsLeaveThePacksFromBeforeARecovery`, `TestTrimmedAppendsLeaveThePacksFromBeforeARecovery`.

**Rejected.** Deleting the pack: `--before-recovery` would then restore a shorter log without an error.
