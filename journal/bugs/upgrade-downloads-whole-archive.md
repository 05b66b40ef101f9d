# An upgrade downloaded the whole archive

**Found by** a model that reviewed the cost of [this fix](url-change-accepts-truncated-segment.md). It was not released.

**Symptom.** After an upgrade from 77f9a9b with an unchanged URL, `archive_lagging` lasted until every segment was downloaded. With hundreds of terabytes it would hide a real lag for months.
A `node recover` did not wait for it, because the first location [comes with its object in `completions/`](recovery-reads-unverified-copy.md).

**Cause.** The first recorded location [counted as a change of the URL](upgrade-with-new-url-skips-verification.md).

**Fix.** The metadata marks that location with `follows_upgrade`. For it, a leader downloads the head and the segments whose appends the replicas store, and looks for the newest 1,000 in one listing.
A later location lacks the mark and has another nonce, so it starts a full verification, whether or not the first has ended.

On real processes, with 18,600 segments of 601 tenants and 30 ms for each request, the alarm ended within 40 s of the upgrade. Without the fix it outlasted the run's 200 s. Each ran once.

| Rejected | Why |
|---|---|
| Listing every segment | It reads every 16th manifest in turn, holds all names in memory, and starts again after an error or an election |
| No listing | A URL that changes during the upgrade, against its steps, would pass although the copy lacks recent segments |

**Tests.** `TestUpgradeDownloadsNoEvictedSegment` fails without the fix. `TestUpgradeVerifiesTheSegmentsThatReplicasStore`, `TestUpgradeCountsAMissingRecentSegmentAsLag`, `TestEndOfAVerificationChecksOnlyOneListing`
and `TestOnlyTheFirstLocationFollowsAnUpgrade` check its limits, and `TestRecoveryDoesNotWaitForTheVerificationAfterAnUpgrade` the recovery.

**Cost.** An upgrade step: the URL must stay until the cluster has recorded it. Otherwise an evicted segment that is damaged in the copy, or missing and older than the listing, is not reported.
Nodes whose URLs differ still cause a full verification, even if those name one bucket.
