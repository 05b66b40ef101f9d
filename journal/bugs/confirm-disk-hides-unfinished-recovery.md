# `confirm-disk` reported an unfinished recovery as done

**Found by** a model that tested the CLI.

**Symptom.** With the bucket down, `confirm-disk --accept-data-loss` exited with 0 and no lost offsets, while the tenant was unavailable.

**Cause.** It printed its recoveries without the check of `node recover`.

**Fix.** It uses that check, which names the command that completes the report.

**Test.** `TestConfirmDiskFailsWhileItsRecoveryIsUnfinished`.
