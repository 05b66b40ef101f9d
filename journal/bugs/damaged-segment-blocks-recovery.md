# A damaged segment that the survivor did not need blocked a recovery

**Found by** a model that tested recovery on real processes.

**Symptom.** One flipped bit kept a whole group in `recovery_waiting`. The survivor had all of that segment's content, and had missed only a trim.

**Cause.** The recovery read all blocks of every segment from the survivor's head on. It included the head, because the chain can have another segment with that sequence number.

**Fix.** It compares that segment's ID in the later manifests, and skips the one that the survivor knows. It reads no appends of the later ones if the survivor has them all, except to verify the newest.

**Rejected.** Skipping every unreadable segment. One that the survivor has missed can have keys or fences, so the recovery still waits until the operator repairs it, or gives it up.

**Test.** `TestRecoveryDoesNotWaitForDamagedContentThatTheSurvivorHas`.
