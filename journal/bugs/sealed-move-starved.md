# A sealed tenant waited behind other tenants' copies

**Found by** a model that tested the operator's tools.

**Symptom.** After a leader change in a small tenant's last round, it was unavailable until one of two large moves had ended.

**Cause.** The new leader gave its two slots to the lowest tenant IDs.

**Fix.** A committed move starts whatever else runs. Sorting the moves would not do: the metadata that shows the commit can arrive after the slots are taken.
A move that began at format version 1 records no commit, and still waits for a slot.

**Test.** `TestCommittedMoveStartsBesideTheLimitOfOtherMoves`.

**Cost.** A group can briefly copy more than two moves.
