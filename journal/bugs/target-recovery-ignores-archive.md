# The recovery of a redirected target dropped appends that the archive had

**Found by** a model that tested the [redirection](metadata-outage-strands-sealed-tenant.md) of a move's last round.

**Symptom.** During a metadata outage, the target acknowledged and archived 10 appends. It then lost its two current disks. `node recover` on the third, which had missed the activation, reported them as lost.

**Cause.** A survivor with an inactive target returned the tenant to its sealed source. Neither group salvaged that log, so nothing read the archive.

**Fix.** Such a survivor compares the archive's end with the source. An archive with an append or a fence after a sealed source's last one proves the activation, so the survivor completes the move, and its salvage adopts the archive.
It asks the source's replicas directly, because an unverified leader refuses `PREPARE_MOVE`. If the source is being recovered too, that recovery reads the archive, as before.

**Cost.** That recovery needs the bucket. If the archive is longer than the survivor's copy, it also waits for a source replica that is sealed or as long as the archive, or for the source's recovery.

**Failed attempt.** A comparison of the end offsets alone lost the fence of a target that had archived no append.

**Tests.** `TestRecoveryOfARedirectedTargetKeepsItsArchivedAppends`, `TestRecoveryOfARedirectedTargetKeepsItsArchivedFence`.
