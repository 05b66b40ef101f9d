# A lagging survivor discarded records that the archive had

**Found by** a model that listed the known limits. A recovery read the tenant's segments only if the survivor lacked the start of the log.

**Fix.** Every log grows to the end of its chain. The last append that both have is compared first. If it differs, the survivor's last appends were never committed, and the chain replaces the log.

**Cost.** With an archive, every recovery waits for the bucket.

**Test.** `TestRecoveryAdoptsAChainThatIsAheadOfTheSurvivor`. The simulator's model had asserted the loss, and now requires the chain's end in every recovery.

## What remains

| Part | Why |
|---|---|
| Appends, trims and fences that only the lost disks had | No fix exists. Two histories that differ only in writes during the survivor's isolation leave it, and the bucket until the next upload, with the same bytes |
| Records that are only in packs | A live log reads only segments. The packs are kept, and `restore --before-recovery` reads them |
| A tenant whose whole move the survivor missed | The source's other replicas have dropped it, so without an archive it is the first case. It is reported from offset 0 |
| The group commits on one disk | Refusing appends until a second voter exists strands a cluster whose other machines are dead, which is the usual reason for a recovery: nothing would serve until hardware arrives and a whole refill ends. `single_voter` is critical instead |

## A regression of the fix

A damaged last segment blocked the recovery even if the survivor needed nothing from it. The recovery now waits only for a segment that the survivor may have missed.
Test: `TestRecoveryWaitsForADamagedSegmentOnlyIfTheSurvivorHasMissedIt`.
