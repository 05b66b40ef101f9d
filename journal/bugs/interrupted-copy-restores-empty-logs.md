# A restore from an interrupted copy exited with 0 and empty logs

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** A copy of the bucket in key order ended before a tenant's directory. The restore reported that tenant as restored, with 0 of 12 records.

**Cause.** No object referred to a tenant's newest segments and packs, so an empty listing was an empty log.

**Fix.** Each group's leader stores `ends/GROUP_ID`, with the offset and the commit time that each log's committed uploads have reached. A restore reads those first, refuses a shorter history, and names the offsets. `--accept-unverified-copy` gives the earlier state.
The catalog was the first idea. But it changes only with the metadata, and its writer does not know the logs.

**Cost.** One upload for each group and interval with a change. A copy of a live bucket that takes `ends/` after its listing of the segments is refused without the flag.

**Tests.** `TestRestoreFromABucketThatLacksObjectsIsCompleteOrFails`, all of whose seeds fail without the lists, and `TestRestoreRefusesACopyWithoutTheNewestObjects`.

**Limit.** A copy that lacks the list too, or an archive of 2c5a5ba7, equals a bucket of an earlier time, so no restore can refuse it. The uploads of the last two intervals can be missing from the list.
