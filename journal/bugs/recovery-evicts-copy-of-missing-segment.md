# A recovery dropped stored appends without reading their segments

**Found by** a model that tested recovery on real processes.

**Symptom.** The bucket lacked a segment whose records the survivor stored. After the recovery they were unreadable, and no loss was reported.

**Cause.** Three paths dropped stored appends unverified: a missing segment passed for an expired one, a longer chain evicted the whole log,
and a log whose last appends contradict the archive was cleared before its replacement was read. [The first fix](recovery-evicts-only-intact-copy.md) covered none of them.

**Fix.** The recovery downloads the segments of the stored appends before it evicts them. If one is missing or damaged, it keeps the appends, and copies the rest of the chain to the disk, because a stored log has no gaps.
It clears a contradicting log only after it has read the whole chain, and otherwise waits, as it already did after clearing it.

**Rejected.** Always copying the rest of the chain: it can exceed the disk.

**Tests.** `TestRecoveryKeepsTheStoredAppendsOfAnUnreadableSegment`, `TestRecoveryReplacesNoLogByAnUnreadableChain`.

**Cost.** One download of what is evicted, and a second one of the chain of a contradicting log.

**Limit.** The eviction after `--archive-local-age` relies on the upload's own verification, as in any cluster, and so does a copy from a move's source or target that has evicted the appends.
