# A restart after `node recover` hid a loss

**Found by** a model that read the code. Another reproduced it on real processes with a stalled disk, in 2 of 3 runs.

**Symptom.** An uncommitted append replaced acknowledged records, and the position after it was accepted.

**Cause.** The command listed records as committed that the survivor had copied from a snapshot, but that no checkpoint had.
A restart lost them, and the recovery then applied the Raft log at their offsets.

**Fix.** The survivor saves a checkpoint between listing the offsets and submitting the command.

**Cost.** One checkpoint. On a stalled or full disk, `node recover` times out with an unknown outcome, and [takes effect only](delayed-recovery-discards-later-appends.md) if the checkpoint is saved within 30 s.

**Test.** `TestRecoveryDoesNotListAnUnsavedCopyAsCommitted`.
