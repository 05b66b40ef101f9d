# A bucket that was lost without a copy ended the archive

**Found by** a model that followed the procedure for a lost bucket on real processes, with an empty new bucket.

**Symptom.** `archive finish-move --old-bucket-lost` was refused, and `archive_failing` never ended. The cluster had no backup, and its disks could only fill.

**Cause.** Nodes use only a bucket with the archive's marker, so that an unmounted volume cannot pass for it. Their probe also decoded that object, so only a copy could bring it.

**Fix.** The marker may have any content, like the other objects with which an operator states a fact. The operator creates it and the location's object, and the [handling of missing segments](../archive-gaps.md) does the rest.
No node creates either, because it cannot tell a lost bucket from a wrong URL.

**Cost.** None.

**Test.** `TestArchiveContinuesInAnEmptyBucketWithTheOperatorsObjects`, at the same URL and at a new one.
