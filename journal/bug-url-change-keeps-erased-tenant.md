# A copy of the bucket keeps a tenant that was erased after it was made (open)

**Found by** a model that tested the operator's procedures on real processes.

**Symptom.** A tenant was deleted between the first copy and the change of `--archive-url`. With `erase_time` set, its records stayed in the new bucket until the hourly sweep.
A catalog in `lost/` keeps its name and settings, so a restore of it first blames a recovery.

**Cause.** `deleted/ID` arrives only with the second copy, after the new metadata leader has swept the bucket and replaced the copied catalog.

**Inherent** until the second copy: the cluster does not know of the copy at the erasure, and [absence from the metadata does not permit a deletion](bug-recovery-destroys-backup-of-lost-tenant.md).
An earlier sweep and the removal of that catalog were not attempted, and no Go test shows it.
