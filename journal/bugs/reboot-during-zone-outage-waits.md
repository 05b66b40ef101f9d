# A reboot during a zone outage stops its groups (no fix)

**Found by** a model that compared the guarantees with the requirements.

**Symptom.** A rebooted node does not vote until every other voter has answered, so with a zone down its groups wait for `confirm-disk`.

**Proof.** A reboot and a restore leave the same state: see the two runs of the [false confirmation](false-confirmation.md). A rule that serves in the first loses acknowledged appends in the second, and a timeout only delays that.
Only a counter that no snapshot includes and that survives a reboot could separate them, and the node has none.

**What limits it.** The status, `/readyz` and the log name the missing nodes, the command and its risk (`TestOldDiskWaitsForTheOnlyCompleteReplica`).

**Expected to fail.** `TestRebootDuringAZoneOutageStopsNoGroup`.
