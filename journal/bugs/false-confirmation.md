# A false confirmation loses appends (no fix)

**Found by** a model that reviewed the [restart rule](../rollback-limits.md).

**Symptom.** `confirm-disk` without `--accept-data-loss`, or `--assume-no-rollback`, lets a restored disk vote if no running node has witnessed its later state. A last flush that is damaged looks the same.

**Proof.** Take B rebooted beside C with A down, and B restored after it has committed with A while C was cut off. B and C have the same disks and messages in both runs.
The command exists to make the first run serve, and its only further input is the operator's statement.

**What limits it.** The status, the command's help and the flag's help state the risk. The returning replica [stops](divergence-missed-after-256-terms.md), and [leads nothing](diverged-metadata-drops-new-log.md) with diverged metadata.
An operator who is unsure adds `--accept-data-loss`, which [starts new epochs and IDs](confirmed-disk-keeps-log-epoch.md). Without it they can repeat.

**Expected to fail.** `TestFalseConfirmationLosesNoAppend`, `TestRestoreUnderAssumeNoRollbackLosesNoAppend`.
