# A recovery hid freed records if the snapshot offer preceded the metadata

**Found by** a model that tested the operator's tools.

**Symptom.** The survivor had freed a log for a snapshot, but its metadata lacked the tenant's move. `node recover` reported those records as kept, and they then appeared as trimmed.

[recovery-hides-freed-records.md](recovery-hides-freed-records.md) has the cause, the fix and the test.
