# A lagging survivor discarded records that the archive had

**Found by** a model that listed the known limits. A recovery read the tenant's segments only if the survivor lacked the start of the log.

**Fix.** Every log grows to the end of its chain. The last append that both have is compared first. If it differs, the survivor's last appends were never committed, and the chain replaces the log.

**Cost.** With an archive, every recovery waits for the bucket.

**Test.** `TestRecoveryAdoptsAChainThatIsAheadOfTheSurvivor`. The simulator's model had asserted the loss, and now requires the chain's end in every recovery.

## Records that were only in packs

A live log reads only segments, so a recovery left up to an hour of a slow tenant's archived records to `restore --before-recovery`.
It now copies the records, keys, fences and trims that follow the chain to the survivor's disk, after the same comparison.
The archive's fences are omitted if the survivor keeps later appends that may be uncommitted, because they would hide those keys.

The first version read other groups' packs only for a tenant that the metadata showed as moved. Seed 181 of the simulator adopted a move's source, which undoes that sign, and lost two records.

**Cost.** Each rebuilt group reads the manifest of every pack, eight at a time. A damaged pack does not stop the recovery: its tenants continue without their packs, and are reported from there.

**Tests.** `TestRecoveryKeepsAppendsThatOnlyPacksHave`, `TestRecoveryKeepsTheTrimAndTheFenceThatOnlyPacksHave`. `TestRestoreOmitsATrimThatARecoveryHasUndone` now damages the packs during the recovery, which would otherwise keep the trim.

## Unapplied entries beside a snapshot

A survivor that was copying a later leader's snapshot dropped its unapplied entries, which could be acknowledged. The snapshot has the first index of each term, so the replica now
applies the entries that match before the copy begins. The others were never committed, unless over 256 terms have passed.
Test: `TestRecoveryKeepsTheUnappliedEntriesOfASurvivorThatCopiesASnapshot`.

Entries that arrived after an abandoned copy were still dropped if the node met yet another term before it had caught up, or before the checkpoint after that.
The checkpoint now has the term of the last offer, and the last entry is compared with that instead of the current term.
Test: `TestRecoveryKeepsTheEntriesBetweenAnAbandonedSnapshotAndAnotherTerm`.

## What remains

| Part | Why |
|---|---|
| Appends, trims and fences that only the lost disks had | No fix exists. Two histories that differ only in writes during the survivor's isolation leave it, and the bucket until the next upload, with the same bytes |
| A tenant whose whole move the survivor missed | The source's other replicas have dropped it, so without an archive it is the first case. It is reported from offset 0 |
| The group commits on one disk | Refusing appends until a second voter exists strands a cluster whose other machines are dead, which is the usual reason for a recovery: nothing would serve until hardware arrives and a whole refill ends. `single_voter` is critical instead |

## A regression of the fix

A damaged last segment blocked the recovery even if the survivor needed nothing from it. The recovery now waits only for a segment that the survivor may have missed.
Test: `TestRecoveryWaitsForADamagedSegmentOnlyIfTheSurvivorHasMissedIt`.
