# Deleting a moved directory's original was not enough

**Found by** a model that reviewed [the detection of moved directories](moved-directory-original-votes.md).

**Symptom.** A directory moved through a cold backup, and its original and `mark-location` were deleted, as the runbook said. That backup was later restored on the first machine, voted, and lost an append.

**Cause.** The first machine's continuity mark matches every copy of the stopped directory.

**Fix.** The documents and the command's help require that this mark is gone. The problem's message names that procedure before `--accept-data-loss`. Only text changed, so there is no test.
