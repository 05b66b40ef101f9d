# The handover of the archive's bucket

**Problem.** A node with a new `--archive-url` used its bucket at once. Only a node that still had the old URL recorded that in the old bucket. After a restart of all nodes,
[a restore from the old bucket](bugs/restore-reads-abandoned-bucket.md) exited with 0 and had 1 of 10 records, [a recovery](bugs/recovery-reads-abandoned-bucket.md) discarded records,
and [an outdated copy](bugs/url-change-to-copy-splits-chains.md) left records unreadable. All three were filed as inherent, because waiting for the old bucket would keep a cluster from leaving a lost one.
That only needs an explicit exception.

| Option | Operator's steps | Verdict |
|---|---|---|
| A command starts the move, and nodes refuse a new URL without it | Copy, command, copy, restart | Rejected on paper. The released procedure would stop the archive, and the final copy can still be forgotten or incomplete |
| The metadata's URL replaces the flag | Copy, command | Rejected on paper. An admin token could direct the nodes to any address, and a changed flag would be ignored while the operator deletes the old bucket |
| The record precedes the commit of the location | Copy, restart | Rejected on paper. A crash between the two leaves a record without a change, for which a restore refuses the current bucket |
| **The location commits first, but is unusable until its handover** | Copy, restart | Chosen. The commit already stops the nodes with the old URL, so it is the barrier that the copy needs |

The metadata now has the URL, so the leader can write the record and copy the remainder. That had been rejected because the credentials can differ. They often do not, and if they do,
a node with the old URL writes the record, and the operator's second copy carries the proof: `url-handovers/NONCE`. Only `--old-bucket-lost` skips the record.

| Event | Result |
|---|---|
| A crash or a new metadata leader | The wait is in the metadata. The record and the copy start again, and skip existing objects |
| A leader with stale metadata commits a segment after the copy, or the operator's copy brings the proof early | The verification of the chain finds the gap, and fetches the segment from the old bucket. Without access, the status names it |
| A second change during the wait | It waits for the last bucket that was used. A return to that bucket does not wait |
| Another endpoint of the same bucket | The proof is visible at once. If the endpoint comes from the environment, a node refuses to take its own for the old one |
| A wrong URL while the archive is provisional | No wait, because no bucket has a log |
| Before format version 4 | An upgraded node does not announce a new URL. After the raise, a node with the location's URL adds it to the metadata |

**Cost.** Uploads pause while the leader lists both buckets, four requests at a time. That was not measured on a large bucket.
A copy of a cluster that is started with a copy of the bucket marks the original bucket as left, if it can write there.

**Wrong guess.** The verification, `completions/` and `--accept-unverified-copy` were expected to become unreachable. They remain necessary for the second row of the table, after `--old-bucket-lost`, and before the raise.

**Tests.** `archive_handover_test.go` in the simulator, with separate buckets, and `TestChangeOfTheURLToAnOutdatedCopyLosesNoRecord` on real processes.

**Review by another model.** On three processes under load, kills of each node during a rolling move, a move after a rolling upgrade from c141ecf, and a restore and a recovery in mid-move lost no record.
The recovery waits for the operator's `completions/` object even after the leader's own copy. Not tried: a move between S3 buckets, or a large one. It found:

| Case | Result | Change |
|---|---|---|
| A move before the raise | A restore from the old bucket exited with 0, and had 188 of 481 records | The node waits for the raise, and then for the handover. The old bucket meanwhile has all that is archived, and `archive_lagging` reports the rest. `TestMoveOfTheArchiveDuringAnUpgradeWaitsForTheFormatVersion` |
| `--old-bucket-lost` | Nothing synced the operator's copy of a directory | A node syncs it before it announces the URL |
| A move while an erasure waits | [A wrong `erase_time`](bugs/erase-time-ignores-versions.md) | Fixed |
| [A false `--old-bucket-lost`](bugs/bucket-declared-lost-is-restored.md), [a copy of a cluster](bugs/cluster-copy-marks-original-bucket.md) | Silent | Listed. The second is now reported |
