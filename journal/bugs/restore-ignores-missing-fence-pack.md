# A restore did not notice a missing pack with only keys

**Found by** a model that tested the archive.

**Symptom.** A copy of the bucket lacked a pack with one fence and no append. The restore exited with 0, with the later records and without the fence, so the fenced key was stored.

**Cause.** A part named only the offset that it continues, and a part with only keys leaves no gap in the offsets. The same held for the first parts of keys that fill several packs, such as those of trimmed appends.

**Fix.** A part also names the commit time up to which earlier parts have the fences, and hashes of its export's cursor before and after it. `FindHistory` fails unless the chain and the other packs have all that each pack continues.
Expired fences are not needed, nor are the packs of an epoch once a later one has a segment or has uploaded its keys. A recovery does not check this: it takes all that the bucket still has.

Reading the code showed a second mistake. A segment from during an import counted as having the keys up to its last commit time, although those are exported after the import.
If it ended at the log's end, a restore dropped the pack with those keys. Such a segment now covers no keys.

**Rejected.** Taking the commit time of a segment that lacks keys for the time of its fences: it hides a missing pack. It remains the only bound for segments of earlier releases and epochs.

**Not detectable.** The loss of a tenant's newest objects. Delete them, and the bucket equals, byte for byte, the one that a crash before their upload leaves; catalogs are uploaded independently.
Any object that recorded them could be the missing one. The result is an earlier state of the archive, as with [its lag](archive-lag-loses-last-appends.md).
Likewise, a pack of release 77f9a9b has the same content whether or not a pack with only a fence preceded it. Segments replace those packs within about an hour of the upgrade.

**Cost.** About 10 bytes for each part, before compression. A tenant with such a gap cannot be restored until the object is copied, as with missing appends.
If a recovery has discarded the segment that replaced the pack, the restore needs `--before-recovery` or the recovered log's first upload.

**Tests.** `TestRestoreRefusesABucketWithoutThePackOfAFence`, `TestHistoryRefusesAPackAfterMissingKeys`, `TestUploadAfterARecoveryReplacesAMissingPack`. Each audit of the simulator's bucket runs the check too.
