# A restored tenant's suspended retention fills shared disks

Found by a model that reviewed [the suspension](restore-under-new-key-applies-stale-retention.md), which caused it. **Open.**

**Symptom.** Nobody ran `token accept-earlier` after a restore into a cluster without an archive, and a restored tenant with a retention of 8 MB went on appending. One run each, with disks of 700 MiB:

- One small disk filled and stayed full. After the kill of another node, an unrelated payment got `DISK_FULL`. The control with that command passed.
- With three small disks, another tenant got `DISK_FULL` for 30 of 134 appends.

**Cause.** `needsSpace` follows the space of a quorum, so one full member never resumes the retention. With a full quorum, it resumes only once appends are already refused.

**Not attempted.** Following the fullest member would cover the first case. There was no time left to test it. The suspension is kept, because without it a restore deletes held records, while this outage loses nothing and one command prevents it.

**Test.** None yet.
