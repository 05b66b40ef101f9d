# Replicas applied different entries after a loss was accepted during the founding (open)

**Found by** the simulator: seed 2539694, the only failure among seeds 2,530,001 to 2,540,000 at 289cca9. It fails at de21986 too.

**Symptom.** A node is restored 0.2 s after the founding, and confirmed with `--accept-data-loss` while the others run. Replicas of a group then apply different entries at index 2.

**Cause.** Not traced, and no fix was attempted. The model may not have discarded the history that this recovery gave up, or the two histories may really both continue.

**Expected to fail.** `TestReplicasAgreeAfterALossIsAcceptedDuringTheFounding`.
